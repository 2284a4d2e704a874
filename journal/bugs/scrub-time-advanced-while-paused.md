# The time of the last scrub pass advanced while the scrub paused

**Found by** an independent tester's reading of the code. On a node whose repair waited for space, `scrub_completion_timestamp_seconds` advanced by 187 s.

**Cause.** Damage ended the pass over a database like its last file did. The same held for a node with one replica per shard, whose pass ends at the damaged file.

**Fix.** Such a pass continues with the log, but records no progress.

**Test.** `DamagedReplicaTest.reportsNoCompleteScrubPassUntilTheStateIsRepaired`, which fails without the fix.

**Cost.** After a restart during such a pass, the log is read from its start.

**Unchanged.** `InPlaceRepair` does not obey the scrub's 4 MiB/s: it read databases of 400 MiB at up to 133 MiB/s. It has the pace of the copy that it replaces.
At the scrub's rate, 100 GiB would delay a required copy, and the deletion of replicas, by 7 hours.
The repair of `54dd0cf3` read at that pace too, 1 MiB per 10 ms, so the scrub's limit has never applied to a repair.
