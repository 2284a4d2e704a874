# `restore --abandon` reported "nothing was written" after it had deleted rows

**Found by** an independent tester, once: exit code 4 after a shard became unavailable during the deletion.

**Cause.** `abandonRestore` let `DatabaseUnavailableException` escape, unlike `restoreBackup`. `abandonImport` did the same after an
attempt with an unknown outcome.

**Fix.** Both report an interruption, with exit code 3, and say to repeat `--abandon`.

**Test.** `RestoreTest.reportsOutageDuringAbandonmentAsInterruption`.
