# One node's clock jump made idempotent requests commit twice

**Found by** an independent tester. The wall and the monotonic clock of one of three nodes jumped by 25 hours. A third of the repeated
requests committed again, and every node's cluster time stayed 25 hours ahead.

**Cause.** The samples of the peers and the logged time were all extended on the local monotonic clock, so its jump outvoted the median.
The elapsed time of the retention used the same clock, without a bound.

**Fix.** `ClusterClock` runs on `PeerBoundedClock`, which stops when it is 2 s ahead of the progress of every peer. A jump cannot be told from
a pause, so the loop then drops its samples and refuses requests until a new one arrives. The elapsed time counts the minimum of the monotonic
clock, the cluster time and two maintenance intervals.

**Rejected.** Expiring each sample after 2 s: one dead node and one slow clock would then move the cluster time. Samples expire after 5 minutes.

**Tests.** `ClockErrorTest.followsNoJumpOfBothClocksOfOneNode`, `ShardRetentionTest.countsNoJumpOfBothClocksAsElapsedTime`, and the jump, pause and rate cases of `ClusterClockTest`.

**Cost.** A leader that has paused for 2 s serves one round trip later. Its pause extends pins and retentions.
