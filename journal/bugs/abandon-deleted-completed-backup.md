# `--abandon` deleted a backup that had printed `COMPLETE`

**Found by** an independent tester, who started `--abandon` just before a backup ended. The location kept its manifest and lost its segments.

**Cause.** The command decided from a listing that preceded the release of the pin. Nothing ordered it with the completion.

**Fix.** Both sides create [one outcome object](../backup-outcome.md). `--abandon` exits with 3 if the backup is complete.

**The same kind**, from the same tester: a machine kept storing segments after `--abandon`, and no command removed them. It now stops and deletes them, and `--abandon` needs no work object. The pin in a checkpoint of 0.1.0 was not released.

**Test.** `BackupRaceTest`.

**Cost.** Three small requests per process every 2 s.
