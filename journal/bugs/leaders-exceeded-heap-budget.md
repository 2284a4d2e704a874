# Leaders exceeded a heap budget that the startup check had accepted

**Found by** an independent tester. With 1,150 shards on three nodes of 1,024 MiB, one node led all of them and exited with `OutOfMemoryError`. The next one inherited them, and exited too.

**Cause.** `ShardMemory` assumed that a node leads at most half of its replicas, although leaders gather. It omitted the two slabs of each write buffer, and each leader's `CommandLog` kept a buffer of up to 256 KiB.

**Fix.** The check counts every replica as a leader, with its slabs: 420 KiB instead of 178. A leader drops a buffer that is far larger than its last entry.
Charging the slabs to the write buffers' budget was rejected: with many shards, it would write each replica's buffer after a few rows.

**Test.** `ShardMemoryTest.acceptsOnlyTheShardsThatANodeCanAllLead`.

**Cost.** The smallest node accepts 499 replicas instead of 1,178. A node of an existing cluster still starts with less, so the changelog has the step.
