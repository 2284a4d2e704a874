# A lack of file descriptors counted as a disk error

**Found by** an independent tester, whose idle node stopped while connections held all its descriptors.

**Cause.** The check of the log's file names runs every second, and each failure to open a file was a disk error. The same held for the preparation of segments,
the node's records and the scrub. For a table of 0.1.0, the scrub even took the failure for damage.

**Fix.** `DescriptorRetry` repeats these operations for up to a minute. No sync is repeated. After that the node restarts, which closes its connections.

**Test.** `DescriptorExhaustionTest`, which fails without the fix, and `DescriptorRetryTest`.

**Limit.** RocksDB opens its own files, so [a flush](flush-without-a-descriptor.md) or an uncached table without a descriptor still restarts the node. The connection limits leave enough descriptors,
unless the limit on open files is lowered while the node runs, or the whole system has none.

**Rejected.** Letting RocksDB retry such a flush. `BackgroundErrors` sees only a count of failed jobs, and one atomic flush can report several failed tables, while a failed sync
of the manifest reports none. Subtracting the first from the count could hide the second, which is worse than a restart.
