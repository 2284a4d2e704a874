# `/ready` failed while a replica moved to the node

**Found by** a reader of the code, as a failure on all nodes while an upgrade adds loops. The simulator showed it for the whole duration of any move.

**Cause.** The empty target of a move counted in `unchecked_replicas`, although no majority depends on it.

**Fix.** A replica that the running process has created counts only once the map lists it among the replicas of its shard.

**Test.** `LoopGrowthTest.reportsAllNodesAsReadyWhileTargetsAreEmpty`, which fails without the fix.

**Cost.** None. A node that restarts during a move is still not ready until that move ends.
