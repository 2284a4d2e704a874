# Large values exhausted the heap of a receiver with a slow disk

**Found by** an independent tester, on real processes with 1,024 MiB: 48 shards with values of 4 MiB, and a disk of 4 MiB/s.

**Cause.** The window of a repair counts chunks, a chunk holds a whole value, and all shards were repaired at once. So 768 MiB could be in flight.

**Fix.** `RepairMemory` has one limit per loop, 20 MiB, which one reservation may exceed. A step starts only with a reservation for a window of the largest chunk of the previous step. A larger chunk extends it, or else is
dropped and ends the step. A source reads at most 8 chunks per loop at a time. No message changes. In the tester's case, all 46 repairs then ended, at the speed of the disk.

| Rejected option | Reason |
|---|---|
| A window in bytes | The first chunks of 48 shards still have 192 MiB |
| Four steps at a time | Four shards with stalled sources would stop all other repairs |

**Cost.** A loop repairs 20 shards at a time, or two with values of 4 MiB; its rate is that of two streams anyway. A shard's first large chunks may be sent twice.

**Test.** `RepairMemoryTest`.
