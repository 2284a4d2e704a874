# Deleted rows kept their space beside a log that nothing needed

**Found by** an independent tester. With 85 MiB free, the deletion of all 400 MiB of rows returned nothing, also after a restart.

**Cause.** The tombstones and the memtables took the space that their compaction needed. The log kept 288 MiB meanwhile, partly for followers that might lag.

**Fix.** While compactions pause for lack of space, the log releases its flushed segments, and deletes its free files but one. In the same case, with 85 and
with 70 MiB free, that gave 32 and 64 MiB, and the space of the rows returned within 30 s.

**Test.** `LogSpaceTest.returnsTheRetainedLogWhileCompactionsLackSpace`, which fails without the fix.

**Cost.** A follower that lags behind such a node needs a snapshot sooner.

**Limit.** Unflushed segments stay. If under 8 MiB then remain beside the memtables, nothing is compacted (`RocksDbLimitsTest.returnsTheSpaceOfDeletedRowsOnAFullDisk`).
