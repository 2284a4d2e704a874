# An ordinary snapshot was logged like the loss of commits

**Found by** an independent tester: a restarted replica that had fallen behind warned that it "discards its entries 1 to 122".

**Cause.** Each log without the snapshot's position counted as conflicting, also one that merely ends before it.

**Fix.** The warning and the counter `log_tails_discarded` need a conflict. For a shorter log, which nothing can compare with the snapshot, the node names the range at the level INFO.

**Test.** `SnapshotTest.reportsNoConflictForALogThatEndsBeforeTheSnapshot`, which fails without the fix.
