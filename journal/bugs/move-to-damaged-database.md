# A rebuild never ended if its target had a damaged database

**Found by** an independent tester. A node had one corrected bit and a disk that was more than half full. Replicas left it, and their new node died.
They were "moving" back without end, although another node had space.

**Cause.** A damaged store deletes a replica only after its repair, which waited for space. Until then the loop cannot create another replica of that shard, and it did not report that.

**Fix.** A corrected bit [needs no space](corrected-bit-stopped-compactions.md) any more. For other damage, the loop refuses replicas from the first blocked move until the deletion,
so the planner selects another target.

**Test.** `DamagedReplicaTest.rebuildsOnAnotherNodeWhileARewriteWaitsForSpace`, which fails without the fix.

**Limit.** Without another target, the rebuild waits for the repair.

**Cost.** Until its repair, such a loop takes no new replica of any shard. The speed was not measured for this fix alone.
