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
