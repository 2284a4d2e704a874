# The timeout of a blocking function named its first commit

**Found by** an independent tester.

**Symptom.** A function of `thenRunAsync` ran two blocking transactions. A timeout between them gave the id of the first, whose outcome was "committed". The
second rolled back.

**Cause.** `findDecidingId` knew of unfinished application code only for `thenCompose`.

**Fix.** The id is a placeholder if a function was running at the timeout, or if one was pending and the only transaction had ended. The message still lists
the ids.

**Test.** `ComposedStageTest.namesNoCommitWhileItsFunctionIsStillRunning`, which fails without the fix, and `StageGraphTest`.

**Cost.** A timeout that expires between the end of a transaction and the end of a following function gives a placeholder, even if that function starts nothing.
