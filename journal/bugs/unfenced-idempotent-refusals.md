# Refusals reported a committed idempotent request as not committed

An independent tester repeated a committed request with another cluster's token, and with the blocking form on the client's thread. The plain exceptions meant "has not committed".

**Cause.** Both checks ran before the code that writes a fence.

**Fix.** Every refusal of a `runTransaction` with a key, also for a missing codec, is the cause of an `UnsettledRequestException`. The asynchronous forms return it in their future.

**Test.** `BlockingApiTest.reportsARefusedIdempotentCallAsUnsettled`.
