# A confirmed map reused the ids of discarded nodes

**Found by** the developer of the [correction of the map](../history-numbers.md#discarded-moves). A false confirmation of the metadata shard discarded added nodes, and new nodes then took their ids.
A shard that had moved to the former could not report its voters, and stayed unavailable.

**Cause.** Ids came from a counter in the map, which the confirmation had set back.

**Fix** (format 7). The first map of a history skips 1,000 ids. A report restores the node of each voter whose id and address are free, also below the counter, and no other node.

**Tests.** `DiscardedMoveTest.servesAShardOnAddedNodesAfterTheConfirmedMapHasAddedOthers` and `VoterReportTest` fail without the fix.

**Cost.** Ids have a gap after each confirmation of the metadata shard, also a truthful one. Two histories that are confirmed from one map and both add nodes can still share an id.
