# An overloaded gateway gave a plain error for a request that committed

**Found by** a review of the tests, and reproduced by an independent tester: with `--max-calls 1`, the repetition of an idempotent
request of 20,000 bytes got `OVERLOADED`, while the first stream committed. The manual had a caveat in place of a fix.

**Cause.** A refused stream waited only for a first request of up to 16 KiB, and otherwise sent an error before it had read the key. So did the timeout before the first request.

**Fix.** Refused streams share a further half of the byte limit for their first requests, and get `OUTCOME_UNKNOWN` with a key and `OVERLOADED` without one.
A stream whose first request stays unread ends with the gRPC status `UNAVAILABLE`, which is no answer. `OUTCOME_UNKNOWN` would not do there: a caller without a key could not resolve it.

**Tests.** `GatewayRepetitionTest.answersALargeRefusedRequestByItsIdempotencyKey` and `givesNoAnswerToARefusedStreamWithoutARequest`.
