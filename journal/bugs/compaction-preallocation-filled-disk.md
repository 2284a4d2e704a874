# A node stopped once more after its disk had space again

**Found by** a rerun of the case in [full-disk-restart-loop](full-disk-restart-loop.md). With 145 MiB free, the node stopped with
"Unable to persist options" when it retried a paused compaction.

**Causes.**

- RocksDB preallocates each output of a compaction, about 70 MiB, in one step. That passed the limit of `CompactionGuard` between two checks.
- The guard then changed an option. RocksDB applies it, and fails the call if it cannot write its `OPTIONS` file, which stopped the database.
- The limit ignored the memtables, whose flush needs space too.

**Fix.** Nothing is preallocated. The guard aborts first, accepts a failed write of `OPTIONS`, and subtracts the memtables from the free space.

**Tests.** `allocatesNoSpaceInAdvance`, `pausesCompactionsAlthoughItCannotWriteTheOptionsFile` and `leavesTheSpaceOfTheMemtablesToTheirFlush`
in `RocksDbLimitsTest`. Each fails without the fix.

**Cost.** Tables may be more fragmented, which was not measured.
