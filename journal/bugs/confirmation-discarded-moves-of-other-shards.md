# A false confirmation left moved shards unserved

**Found by** the developer of the [history numbers](../history-numbers.md), by reasoning, and shown in the simulator. The metadata shard was confirmed with an old disk while all nodes with later maps were unreachable.
A shard with one moved replica lacked it for good. With two or three, their nodes refused the map, and nobody served the shard.

**Cause.** The map learned a shard's replicas only from the end of a move that it knew.

**Fix.** The shard's leader [reports its voters](../history-numbers.md#discarded-moves), with the nodes that the map has lost.

**The same kind.** The new test lost a commit from after the confirmation: two moved replicas of a confirmed shard learned its term from the third, and won an election. A member with a leader now ignores earlier histories.

**Test.** `DiscardedMoveTest` and `VoterReportTest`. On eight real nodes, the confirmation discarded two added nodes and the moves of two replicas of two shards. Without the fix both shards had no leader 40 s after all nodes had returned.
With it all rows were read, and both nodes were members again.

**Cost.** A new request of format 7. Each tick of a leader and each Raft message has one more comparison. After a confirmation of the metadata shard, each confirmed shard restarts its running move once, and its generation jumps to a large number.

**Open.** Format 6 has no correction. Neither has a shard with most replicas on added nodes whose ids were given to others before their return.
