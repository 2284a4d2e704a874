# The tolerated failure count ignored a broken link

**Found by** an independent tester, who dropped the packets between two followers.

**Symptom.** `status` printed "healthy, tolerated failure count 1" above its own warning about the link, and `node wait` exited with 0.
Stopping the leader left all shards without a leader.

**Cause.** `ClusterStatus` counted roles. Both followers were in contact with the leader, but could not elect each other.

**Fix.** The healthy replicas of a shard must all reach each other. `ClusterStatus` removes the replica with the most broken links until
none is left. The result can be smaller than the best choice, but any majority in it can elect a leader. `status` samples such a shard
twice, as it does for an election, because one late ping also counts as a broken link.

`/ready` is unchanged. One node cannot tell a broken link from a dead peer, and the death of one node must not make all others unready.
The manual's rolling restart therefore gates on `status --wait` or `node wait`.

**Tests.** `HealthReportTest.countsOnlyReplicasThatReachEachOther` and `toleratesOneFailureOfFiveBesideOneBrokenLink` both failed before.
With the fix, both commands of the tester's script wait until their timeout. `StatusTextTest.staysHealthyWithWarnings` had asserted the bug. Its
broken link is now between nodes without a common shard, and a new case has the former link.

**Cost.** A broken link between two replicas now makes the cluster `degraded`, not only a warning.
