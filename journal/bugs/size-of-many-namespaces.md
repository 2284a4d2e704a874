# A replica of 3 MB was measured as 15 GB

**Found by** an independent tester, as a lead: with 20,000 namespaces, 14 MB were estimated as 14 GB. A repair reserves the size of its source, and so keeps that space from all optional uses.

**Cause.** The size was the sum of RocksDB's estimates for one range per namespace. The deletion of another replica leaves a table with only range deletions, and RocksDB counts such a table
whole for each range in it. Without one, the sum was too low: most ranges lie within one block. Each replica also sought through all namespaces every 10 s,
which kept half a core of an idle node with 96 shards busy.

**Wrong guess.** The estimates of the memtables were suspected first, but they were right. Only the deletion reproduced the lead.

**Fix.** If a store has over 256 namespaces, a replica gets the share of all rows that its hash range has of the store's. A search for the largest namespaces by bisection was not built, because the same table would make every interval large.

20,000 namespaces in one RocksDB store, after a flush; one run each on a busy machine:

| Replicas and values | Written | Sum of the estimates: before | After | With one replica deleted: before | After | Time: before | After |
|---|---|---|---|---|---|---|---|
| 4, of 100 bytes | 12 MB | 3.1 MB | 15 MB | 46 GB | 16 MB | 2.0 s | 13 ms |
| 32, of 100 bytes | 12 MB | 2.7 MB | 15 MB | 18 GB | 15 MB | 6.9 s | 66 ms |
| 4, of 5,000 bytes | 100 MB | 1.8 MB | 104 MB | 195 GB | 104 MB | 1.3 s | 5 ms |

**Test.** `ReplicaSizeTest`.

**Cost.** With that many namespaces, the sizes do not show which replica of a loop has a large partition or is incomplete, and include deleted replicas until their compaction.
