# Two stalled balancing moves blocked a drain

**Found by** an independent tester, as a lead. On five processes with one broken link and the default rebuild delay, a drain still had 3 replicas left after 60 s.

**Cause.** The priorities applied only to the start of a move. A balancing move whose leader did not reach its target kept its shard, and
one of the two moves of both nodes, for a rebuild delay.

**Fix.** The planner cancels balancing moves if only they keep a step of a drain or rebuild from starting.

**Test.** `StalledMoveTest.drainsBesideBalancingMovesBehindABrokenLink` fails without the fix.

**Cost.** The cancelled copy is lost, also one that made progress.
