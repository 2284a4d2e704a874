# A delayed deletion of `--abandon` damaged a later backup

**Found by** the developer of the [outcome object](../backup-outcome.md), by reasoning, and shown by a test. A deletion timed out, `--abandon` was repeated, and a new backup completed in the same location. The deletion then arrived, and removed one of its segments.

**Cause.** All backups of a location had the same object names.

**The same kind.** The presence of `plan.json` decided whether a backup was abandoned, so a delayed deletion abandoned a later backup, and a delayed write revived an abandoned one. A delayed segment or machine record stopped the later backup.

**Fix.** [Format 3](../backup-outcome.md#delayed-requests) begins each segment's name with the pin id. The record of the pin, which one request writes, decides instead of the plan. `--abandon` stores an outcome for each backup whose objects it deletes.

**Test.** `BackupRaceTest`, and `S3FaultTest.reportsARepeatedWrite`.

**Cost.** A new format, which 0.3.0 refuses. So the deletion can still damage a backup from before the finalization, whose test is expected to fail.
