# A node that only its own zone could reach kept its replicas

**Found by** an independent tester, whose firewall admitted only a node without a common shard. After 9 rebuild delays no replica had moved.

**Cause.** A map exchange from [any node](unreachable-node-reported-back.md) allowed a report that the node is up. In the simulator, such a node also kept
a drain into it waiting, although another target existed.

**Fix.** Only an exchange from another replica of one of its shards counts, and those open one when the node is down. The source and the target of a move do not count for each other,
or the rebuild itself would end the down state. Former replicas count while the node is down, or it would become a target as soon as it is empty.

Requiring a responsive peer was rejected again: the move's target is one, and so is each node with a higher id.

**Tests.** `MembershipTest.rebuildsTheReplicasOfANodeThatNoOtherReplicaReaches`, which was expected to fail, `selectsAnotherTargetIfNoRemainingReplicaReachesTheFirst`, and two cases of
`MapGossipTest` fail without the fix. `BrokenLinkDrainTest.keepsTheMovesOfATargetThatReportsBack` had a target that only the source reached; it now has one broken link and held frames.

**Cost.** One connection attempt per down peer for each epoch and every 5 s. If all former peers of an emptied node have restarted during its partition, it stays down until
one selects it at random, which takes about 2.5 s per node of the cluster, or until it restarts.
