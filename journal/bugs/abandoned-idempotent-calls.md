# An abandoned idempotent call committed after a definite failure

An independent tester abandoned a booking with `orTimeout`, repeated it, got `BOUND_VIOLATED`, and then saw the first call commit. The manual had only a caveat.

**Cause.** The timeout did not reach the runner. The fence aborted its attempt, and the retry took the fence for an absent row.

**Fix.**

- A timeout of the future, or the watchdog, refuses all later attempts of the call.
- A caller can also abandon a call without telling the client. So a call ends with `UnsettledRequestException` when it reads a fence that it had not seen at first.
  A fence in its first read counts as later unless it is [known to precede the call](fence-order-from-clocks.md).
- Neither kind of call writes a fence, which would stop the repetition that has replaced it.

What remains cannot be decided. A request that is delayed before it reaches the client or the gateway is a later repetition in every observable way.

**Cost.** A live call that overlaps a failing one gets an unknown outcome instead of a retry, and must be repeated.

**Tests.** `IdempotencyTest.commitsNoRunningCallAfterAFailedRepetition` and `commitsNoCallWhoseFirstReadFollowsTheFenceOfALaterCall`;
`CancellationTest.commitsNoAttemptOfAnIdempotentCallAfterItsTimeout`.
