# The directory `damaged/` kept the space that a rebuild needed

**Found by** an independent tester. A node with 300 MiB of rows and 250 MiB free lost both copies of `node.meta`. Snapshots filled its disk, and it stayed down.

**Cause.** Such a node moves all its files to `damaged/`, which only an operator deleted, because it may hold the last copy of a shard.

**Fix.** The restarted node gets the cluster map from its peers. Once each of its shards has had a leader for 10 s, and the disk is below its reserve plus 128 MiB per loop,
`DamagedFilesCleaner` deletes the directory. The empty replicas count in no majority, so such a leader has all commits without them.
During the first minute, snapshots wait for that deletion at the same limit, because they could fill the disk before it.

**Tests.** `DamagedFilesDeletionTest`, two of whose cases fail without the fix, as does `RebuildDiskSpaceTest.storesNoChunkOnAnAlmostFullDiskUntilDamagedFilesAreDeleted`.
`DataDirectoryTest.returnsTheSpaceOfDamagedFilesOnlyOnRequest` replaces an expected failure
that demanded the deletion on any full disk, also that of a last copy.

**Cost.** On an almost full disk, the damaged files are not available for an analysis.

**Limit.** While one of its shards has no leader, the directory stays, and the snapshots of the others can [fill the disk](voter-snapshot-fills-disk.md).
