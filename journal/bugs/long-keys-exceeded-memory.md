# Overwrites of long keys exceeded the memory bound

**Found by** an independent tester, who overwrote 32,000 keys of 4,096 bytes on a node with 1,024 MiB.

| Cause | Fix | Peak resident MiB, one run each |
|---|---|---|
| | None | 1,296 |
| Versions of one key need index entries of its full length, and the indexes of level 0 were pinned | Partitioned indexes; no block is pinned | 1,232 |
| A collection step deleted 8,192 keys or more in one batch | Long keys count more, also in the probes for deleted ranges | 1,054 |
| glibc raises its threshold for `mmap` after a large buffer is freed, and keeps later ones | The launcher fixes it at 1 MiB | 976 |

**Tests.** `RocksDbLimitsTest.keepsTheIndexesOfLongKeysWithinTheMemoryBudget` and `CollectionQueueTest.boundsTheKeyBytesOfACollectionStep`. No test covers the threshold.

**Cost.** Lookups get level-0 filters and indexes from the cache, and large native buffers are mapped anew. The effect on speed was not measured.

## Free memory of malloc

The same case later reached 1,057 MiB. The JVM had 670 MiB throughout, and a manual trim every 10 s returned 72 to 276 MiB. The index of one table has 16 MiB with such keys,
and cached blocks lie between the buffers that its builder frees, so glibc keeps them.

| Option | Peak resident MiB |
|---|---|
| None | 1,057 |
| Two arenas instead of four | 1,032 |
| One arena | 1,033; 1,013 |
| A trim every 10 s, with the JVM's memory tracking | 1,119 |
| **A trim every 200 ms while the process has over 7/8 of its bound** | 992; 972 |

The runs with fewer arenas ran beside each other, and so did the last two. The JVM's own periodic trim was rejected: it locks each arena also on nodes that have enough memory.
**Wrong guess:** that the compressed queue of the collector had huge indexes. They were below 1 MiB.

**Test.** `NativeMemoryTrimmerTest`.

**Cost.** A thread that reads one file five times a second. Near the bound, allocations wait for the trim and fault their pages in again; that was not timed.
