# A page of an enumeration had no bound after many partitions were deleted

**Found by** a developer, from the code.

**Cause.** Tombstones count toward a page. After their garbage collection, RocksDB steps over its own deletion markers inside one call, until a compaction
removes them. A page then covered all deleted rows of a namespace, and each attempt could time out at the same cursor.

**Fix.** `EnumerationPlanner` ends a page by the size of the tables in its range. The cursor is then an absent key. For all namespaces, it has a
made-up name with the same hash, since no readable row may have the real one. No format changes.

**Tests.** In `DeletedPartitionTest`: `boundsEachPageOverDeletionMarkers`, which fails without the fix, and `returnsEachRowOnceWhateverTheEngineEstimates`.
They replace an expected failure that demanded one page for 40,000 tombstones, which would be unbounded too. The timeout itself was not reproduced on real processes.

**A regression.** The first version made 34 estimates for each namespace. An independent tester's backup of 60,000 namespaces took 170 s instead of 12, and failed on busy cores.
One search now covers all namespaces within 32 MiB (`needsFewEstimatesForAPageOfManyNamespaces`, which fails without that).

**Cost.** Up to 20 size estimates per page, and 33 for each 32 MiB of namespaces that it passes.

**Limit.** The bound applies to each namespace, and does not divide one partition.
