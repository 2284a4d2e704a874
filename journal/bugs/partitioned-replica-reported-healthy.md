# A replica that was cut off from its leader was reported healthy

**Found by** an independent tester, who cut two of five replicas off together.

**Symptom.** `/ready` of a partitioned node was 200 in 34 of 100 samples, and `status` reported one tolerated failure in 3 of 15.

**Cause.** Two pre-candidates let one of them abandon its campaign. That one kept its `Follower` of the old term, and `LagDetector`
compared it with the last commit index that it had heard. A replica that may not campaign, such as one that needs a snapshot, never
drops its leader at all.

**Fix.** `RoleMachine.getLeaderCommitIndex` reports no index unless the leader has sent a message within its election timeout. The
replica is `lagging` 2 s later. Making `getLeaderId` forget the leader was rejected: elections depend on it, and it misses the second case.

**Tests.** `HealthReportTest.reportsNoHealthyReplicaInMinorityPartition` failed before. With the fix, the tester's script gets 200 in 0 of
100 samples.

**Cost.** None known.
