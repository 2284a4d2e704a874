# The snapshots of a returning voter fill its disk

**Found by** independent testers, as the remainder of [an earlier bug](returning-node-filled-disk.md). A node without the space for its snapshots stops, names the cause, and stays down until space is freed.

**Cause.** Only the copy of a new replica checks the free space.

**Open.** An attempt stored no chunk while a flush would leave less than a limit, deleted the partial snapshot after 5 s, and retried later. It ran with 430 MiB of rows,
a disk of 350 MiB, and 1 MiB/s of overwrites.

- With limits of 32 and 64 MiB, the next log segment filled the disk anyway. The log of a loop has reached 289 MiB.
- A limit that covers the log would block recoveries that succeed now. One of those passed through 42 MiB of free space.
- A node that waits still answers its peers, so its replicas are not rebuilt elsewhere, as those of a stopped node are. It would have to report itself as down.

**Test.** `RebuildDiskSpaceTest.storesNoSnapshotOnTheFullDiskOfAReturningVoter` is expected to fail.
