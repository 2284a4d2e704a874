# One bad sector in the leader's log left one complete replica

**Found by** an independent tester, on real processes. B was under repair and C was down. One sector of A's log was damaged, among the entries that C had missed. C returned intact and installed a snapshot.
When A's disk failed completely, the shard was lost, although only that disk was ever damaged.

**Cause.** A damaged entry reads like a truncated one, and the leader offered a snapshot for either. Only a truncated entry is certain to be secured.

**Fix.** The leader fetches the entry from a member that stores it, with two new messages of format 7. It offers a snapshot to a voter only for a secured entry, or once no voter can supply it. A recovery that skips damage moves the start
of the log, and the damaged segment is soon released, so a file remembers that start. See [the argument](../repair-in-place.md#safety).

**Cost.** While B is unreachable too, C waits, and the shard commits nothing. Before format 7, C waits for the end of B's repair.

**A hole in the first fix.** It kept that start in the loop's record, which the previous release reads strictly, and so only from format 7. In an unfinalized cluster, a second restart of A forgot the gap. An independent tester and seed 8000541
both found that. The previous release ignores a separate file.

**Tests.** `CompleteMajorityTest`, `SlowRepairTest.survivesTheLossOfADiskWithABadSector` and `remembersAGapInThePreviousFormat`, `RepairFaultTest`, and the simulator's seeds with slow repairs.
