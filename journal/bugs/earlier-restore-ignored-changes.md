# `restore` of 0.3.0 ignored the changes of a continuous backup

**Found by** an independent tester. A continuous backup began before `upgrade finalize`. The earlier release restored only its snapshot, and printed `COMPLETE`.

**Cause.** Each backup had format 2 until the finalization, so that a rollback could read it. That release does not know the segments of changes.

**Fix.** A backup with changes always has format 3, which 0.3.0 refuses. `--continuous` refuses to extend one of format 2. No abandoned backup can therefore store changes under another one's names, and the check for that is deleted.

**Tests.** `ContinuousBackupTest.writesFormat3AlsoBeforeTheFinalization` and `addsNoChangesToABackupOfFormat2`.

**Cost.** After a rollback, a continuous backup needs the tool of 0.4.0.
