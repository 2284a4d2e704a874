# `export --abandon` kept the rows of a killed export of a backup

**Found by** an independent tester, in 3 of 3 runs. After `export --from-backup` was killed, `--abandon` printed `ABANDONED`, but `FILE.incomplete/rows.partial` stayed.

**Cause.** It deleted that file only beside a checkpoint, and an export of a backup writes none.

**Fix.** It always deletes the file.

**Test.** `InterruptionTest.abandonsTheRowsOfAnExportWithoutACheckpoint`, which fails without the fix.
