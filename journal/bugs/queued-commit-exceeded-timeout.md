# A queued `commit()` exceeded its timeout

**Found by** an independent tester. With a timeout of 390 ms and a full window, `commit()` returned after 593 to 639 ms.

**Cause.** Without a runner, `AttemptCommit` computed its deadline when it left the start queue.

**Fix.** The caller's thread fixes the deadline, as it does for a read.

**Test.** `SaturatedSessionTest.countsTheWaitOfAQueuedCommitInItsTimeout`.
