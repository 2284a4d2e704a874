# A read or a compaction without a free file descriptor restarted the node

**Found by** a developer, as the remainder of [an earlier bug](flush-without-a-descriptor.md).

**Cause.** RocksDB opens tables and blob files when it needs them. EMFILE counted as a disk error, and an iterator keeps that error.

**Fix.** Point reads are repeated for up to a minute. A cursor repeats its step with a new iterator, on the same view: at the error it takes a snapshot, and uses that if no batch was written since it was opened.
Otherwise the whole read of the request starts again. A compaction that could not open a table or a blob file has changed nothing, and RocksDB repeats it.

| Option | Result |
|---|---|
| Continue on a later view | A reverse scan could read a row, and then miss its tombstone, which was collected meanwhile. Not built |
| A snapshot for each cursor | Built first. `RocksDbDamageTest` then lost a table: the release of a snapshot makes RocksDB rewrite the new tables of the last level |

**Tests.** `DescriptorExhaustionTest`, whose read was expected to fail, and `LostViewTest`.

**Cost.** Each cursor reads the latest sequence number, and keeps its current key.

An independent tester checked reads and scans during shortages, and found no violation in 24,682 commits.

**Open.** The same tester showed in 2 of 2 runs that a shortage which begins during a flush restarts the node, because RocksDB reopens the finished table without a callback.
The process then exited, [which is fixed](restart-without-descriptors.md).

**Limit.** The node also restarts if a shortage lasts a minute, or if a background read without a snapshot meets a write and a shortage within one cursor's lifetime.
