# One broken link moved replicas without end

**Found by** an independent tester. With the link between two of four nodes broken and a rebuild delay of 10 s, there were 128 moves in 120 s.

**Cause.** A leader reported its peer as down, and rebuilds started at once. The peer reported back 0.5 s later, and the balancer returned its replicas. Before
[relays](broken-link-stops-recovery.md), that report got through only if a third node led the metadata shard.

**Fix.** The replicas of a node stay for 3 s after it is marked down. The same case then had no move in 20 s, in which a node was marked down four times.

**Test.** `MembershipTest.movesNoReplicaOffARunningNodeBehindABrokenLink`; two of its three cases fail without the fix.

**Cost and limit.** A rebuild starts 3 s later. The cluster stays `degraded` until the link is repaired, and `status` names the link. Once per rebuild delay,
each of the two nodes is still down for a moment, which moves leaderships. The tester's script counts that, and so still fails.
