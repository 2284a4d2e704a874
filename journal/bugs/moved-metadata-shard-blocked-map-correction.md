# A moved metadata shard blocked the correction of the map

**Found by** an independent tester, as the remainder of [an earlier bug](confirmation-discarded-moves-of-other-shards.md), in 2 of 2 runs. All six nodes were drained to three added ones, and two rolled-back metadata disks were then confirmed.
Shards with three intact replicas and a leader stayed unavailable. With the metadata shard left in place, they were served.

**Cause.** A leader corrects the map of its router. A node dropped a map from gossip that it refused, so the router could learn it only from a reply.
All of its requests went to nodes of the discarded map, whose metadata shard still had a leader.

**Fix.** A node passes each map that it refuses to the routers of all loops.

**Test.** `DiscardedMoveTest.servesAMovedShardAfterTheMetadataShardHasMovedToo`. Both cases fail without the fix: the placement does not converge, or the read times out.
The tester's case passed in 2 of 2 runs. The two shards on the rolled-back disks lost their later commits, as a false confirmation implies.

**Cost.** One task per loop for each refused map. A node refuses a map only after a false confirmation, so other runs send the same messages.
