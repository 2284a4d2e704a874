# A cluster whose disks all hung was reported healthy

**Found by** an independent tester, who blocked every sync of three nodes. No request succeeded, but `status` printed `healthy` and one tolerated failure,
`status --wait` exited with 0, and `/ready` was 200.

**Cause.** [The check for a hung disk](hung-disk-reported-healthy.md) compared the durable index with the commit index. If no majority syncs, both stop.

**Fix.** A replica also lags while its loop's log has finished no pending write for 2 s. That includes the replicas of an idle metadata shard.
The cluster is then `degraded`, with no healthy replica, so `status --wait` and `/ready` fail. Plain `status` exits with 0 as long as every shard has a leader.

**Test.** `HealthReportTest.countsNoReplicaWhileAllDisksHang`, with one node and with three.

**Cost.** None was measured. Only reports use the result.
