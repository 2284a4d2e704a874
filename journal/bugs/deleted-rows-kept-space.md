# Deleted small rows never returned their space

**Found by** an independent tester. After 90,000 rows of 3,000 bytes were deleted, an idle node kept 266 MiB for 900 s.

**Cause.** Garbage collection only writes deletion markers, which waited for the flushes and compactions of later writes. So did the range deletion
of a replica that had moved away. Only large values had a collector.

**Fix.** `RowCollector` estimates the deleted bytes of an almost idle database every 15 s, and compacts its rows if they exceed 16 MiB and a quarter
of the tables. In the same case, 251 MiB fell to 9 MiB within 90 s.

**Test.** `RocksDbLimitsTest.returnsTheSpaceOfDeletedSmallRowsWithoutFurtherWrites`.

**Cost.** Such a compaction rewrites all small rows of the loop, at the paced rate. The estimate assumes rows of the average size. It forgets the size
of a range deletion at a restart, whose space then waits for later writes.
