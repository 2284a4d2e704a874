# A node that returned after a clean stop filled its disk with snapshots

**Found by** an independent tester. With 763 MiB of rows on a volume of 1,700 MiB, its state grew to 1,400 MiB within 35 s, and it stayed down.

**Cause.** An install deletes the outdated rows with a range tombstone, and its chunks arrived much faster than the paced compactions. By the time that
those were urgent, they had no space for their output.

**Fix.** If the disk could not hold the replacements of the deleted ranges and then a compaction, `RangeCollector` compacts these ranges at once and without
pacing. Meanwhile the receiver drops chunks, which the sender repeats. In the same case the node was healthy after 40 s, and no sample showed under 513 MiB free.

**Tests.** `RocksDbLimitsTest.reclaimsADeletedRangeAtOnceOnlyIfItsReplacementLacksSpace` and
`SnapshotProgressTest.storesNoChunkUntilTheSpaceOfDeletedRangesHasReturned`. Both fail without the fix.

**Cost.** On such a disk, each install waits 3 s plus that compaction, which can delay the syncs of the log. If the compaction lacks space too, the install continues as before.
