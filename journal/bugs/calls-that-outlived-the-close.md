# `close` left a blocking call blocked

An independent tester closed a session just as a commit with a result listener began. The call never returned.

**Cause.** The result was queued behind the task of the close, and then set a timer, which the terminating loop discarded. The timers with which the router refuses requests had the same fate.

**Fix.** The task of the close ends by failing every call that is still open, so none depends on a timer. A call that may commit gets its unknown outcome.

**Test.** `BlockingApiTest.endsABlockingCommitThatRacesWithTheClose`.
