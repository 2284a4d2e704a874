# The directory `damaged/` keeps the space that a rebuild needs

**Found by** an independent tester. A node with 300 MiB of rows and 250 MiB free lost both copies of `node.meta`. Snapshots filled its disk, and it stayed down.

**Cause.** Such a node moves all its files to `damaged/`, which only an operator deletes, because it may hold the last copy of a shard.

**Attempt, reverted.** `f5acfeb4` deleted the directory on an almost full disk once each of the node's shards had had a leader for 10 s. `62549f2b` let snapshots wait for that.
An independent tester broke both:

- **The node deleted the only copy of 577 MiB,** 7 s after all its peers had died. A replica that cannot campaign remembers a dead leader forever, so one heartbeat per shard sufficed.
  The tests had used a founding member, which campaigns.
- The wait ended before the next measurement of the disk, so the snapshots were discarded, and the rebuild paused for 5 to 10 minutes.

Requiring recent heartbeats would cure the first case. But the deletion would still precede the new copy, and the bug only keeps one node down.

**Open.** The disk fills because [a voter's snapshots ignore the free space](voter-snapshot-fills-disk.md), which
`RebuildDiskSpaceTest.storesNoSnapshotOnTheFullDiskOfAReturningVoter` shows as an expected failure. `DataDirectoryTest.keepsDamagedFilesOnAFullDisk` replaces one
that demanded the deletion on any full disk, also that of a last copy.
