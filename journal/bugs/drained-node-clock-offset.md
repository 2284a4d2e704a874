# `status` did not warn of a drained node's wrong clock

**Found by** an independent tester, with the [aborts that this clock caused](id-from-wrong-client-clock.md). The node was 60 s ahead, and reported an offset of 0.

**Cause.** A loop compares its clock with those of its peers, and a node without replicas has none.

**Fix.** Such a node queries the metadata shard every 5 s, and reports its offset from the cluster time in the reply.

**Test.** `ClockErrorTest.reportsClockOffsetOfDrainedNode`.

**Cost.** One request, and one cluster map in its reply, per 5 s and node without replicas.
