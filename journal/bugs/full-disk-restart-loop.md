# After a full disk, a node restarted and stopped without end

**Found by** an independent tester. With 100 MiB freed beside 430 MiB of data, the node ran for 2 s at a time, and 7 to 9 of 10 reads failed.

**Cause.** RocksDB starts a pending compaction at each open. Its output filled the disk and stopped the node, which deleted that output and so
passed the next check for space.

**Fix.** `CompactionGuard` aborts and pauses compactions below 32 MiB of free space per database, and retries them after a minute. Their rate is
limited so that they cannot fill the disk between two checks. Refusing a compaction by the size of its input would also refuse those that free the most.

**Test.** `RocksDbLimitsTest.abortsACompactionThatWouldFillTheDiskAndRepeatsItLater`.

**Cost.** While compactions pause, level-0 tables accumulate without a limit, and slow the reads.
