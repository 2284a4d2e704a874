# A move beside a repair left one complete replica

**Found by** an independent tester, on real processes. B was under repair and C was down, when A's replica moved to D. C returned intact and installed a snapshot. The loss of D's disk then destroyed the shard.

**Cause.** Only A and the incomplete B had committed the entries up to D's snapshot, so they were not secured. The move still removed A, their only complete holder. D lacked them, and offered C a snapshot.
A drain has the same effect, and so has any other move, since all use one mover.

**Fix.** `Leader.canChangeMembership` starts and ends a joint membership only once a majority of the resulting voters is complete and current. Replacing B or C still works. See [the argument](../repair-in-place.md#safety).

**Cost.** The move of A waits until C has caught up or B is complete. Other moves take no longer.

**A wrong guess.** A check at the promotion seemed enough. But the old voters can secure further entries until the joint entry, and the target can need a second snapshot for them, so the exit is checked too.

**Tests.** `CompleteMajorityTest`, `SlowRepairTest.survivesTheLossOfAMovesTarget`, `RepairFaultTest`, and the simulator's seeds with slow repairs.
