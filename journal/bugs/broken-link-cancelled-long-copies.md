# One broken link cancelled every copy that outlasted the rebuild delay

**Found by** an independent tester. With copies of 25 s and a rebuild delay of 15 s, a drain had moved no data shard after 180 s.

**Cause.** The leader of another shard reported the target as down once per rebuild delay. The target reported back 0.5 s later, but its moves had been cancelled.

**Fix.** The [3 s](broken-link-moves-replicas.md) in which a node may report back also protect the moves to it. A node that is down cannot extend them by refusing replicas.
That alone passed the planner's test, but not the tester's case: for the rest of the 3 s, the node counted as one that refuses replicas. Its report now ends them, and that drain took 50 s.

A second tester found a regression: a move that only balances, and whose leader does not reach the target, was never cancelled, and blocked the rebuild of its shard.
So only drains and rebuilds are protected.

**Tests.** `RefusingNodeTest.cancelsADrainIntoADownNodeOnlyAfterItsTimeToReportBack` and `BrokenLinkDrainTest.keepsTheMovesOfATargetThatReportsBack` fail without the fix.

**Cost.** A move to a dead target is cancelled 3 s later.
