# A repair over deleted rows took quadratic time

**Found by** an independent tester, from the code, and reproduced with two RocksDB stores in one process.

**Cause.** The receiver still has rows that the source has deleted and collected. For each chunk, the source sought its next row without an upper bound, and so stepped over all remaining deletion markers of the replica.

**Fix.** `VersionCursor` ends each seek with the last key of the query.

| Deleted rows | Before | After |
|---|---|---|
| 250,000 | 5.6 s | 2.6 s |
| 500,000 | 16.1 s | 3.7 s |
| 1,000,000 | 59.8 s | 8.8 s |

Each figure is one run on a busy machine, without pacing.

**Test.** `ReplicaRepairTest.seeksNoRowOfTheSourceBeyondTheRangeOfAQuery`.

**Cost.** None.

**Limit.** If the receiver has the markers, and the source new rows among them, each query steps over the remaining ones until their compaction. But a query is answered with up to 32 MiB:
the queries took 4 of 41 s with a million rows of 500 bytes, and 12 of 96 s with two million. That is unchanged.
