# `node wait` never ended beside a dead node without replicas

**Found by** an independent tester. `status` was healthy, and the manual's loops for restarts stopped at their first node.

**Cause.** `node wait` waited for every available node. Only the leader of a shard reports a member as down, so a node without replicas stays available.

**Fix.** It waits for such a node for 20 s. If a replica moves to it meanwhile, it is a member, and the usual rules apply.
Heartbeats from the metadata leader to all nodes would also mark it as down, but would add traffic for a state that affects no data.

**Test.** `ConvergenceCheckTest.waitsForAnUnreachableNodeWithoutReplicasUntilTimeout`.

**Cost.** Each `node wait` takes 20 s until the node returns or is removed.
