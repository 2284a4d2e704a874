# Deleted rows returned only a part of their space

**Found by** a rerun of the case in [deleted-rows-kept-space](deleted-rows-kept-space.md), which once kept 157 of 267 MiB, and by readers of the code.

| Cause | Fix | Test in `RocksDbLimitsTest` |
|---|---|---|
| Tombstones that were written during a compaction counted as retained by a snapshot | Only those of the last level do | `returnsTheSpaceOfRowsThatWereDeletedDuringACompaction` |
| Each deleted row counted with the mean size, and the records of the collection queue not at all | Once the deletions have ended, they count with the maximum size | `returnsTheSpaceOfEntriesBesideManySmallerOnes` |
| A restart forgot the size of a deleted replica | A range deletion of an earlier process counts as all rows | `returnsTheSpaceOfARangeThatWasDeletedBeforeARestart` |
| RocksDB compacts what a snapshot has retained only when one is released | The collector releases one | `returnsTheSpaceThatASnapshotRetainedUntilARestart` |
| Nothing was collected while compactions paused | A collection may use half of the free space, from 8 MiB per loop | `returnsTheSpaceOfDeletedRowsWhileCompactionsPause` |

Each of these tests fails without the fix.

A drained node kept 175 of 180 MiB although its rows were compacted. The cursor of cached lookups keeps its files until the next write, and a loop without
replicas has none. It is now refreshed each second (`CompactedFileTest`).

**Cost.** An idle loop may compact all of its rows to free little: at most 56 KiB of tables per deleted row, at the paced rate. Writes of 16 MiB cancel that.

**Limit.** No collection starts below 8 MiB per loop (`returnsTheSpaceOfDeletedRowsOnAFullDisk`). The size of its output is unknown, and it writes 3 MiB between two checks of the space.
A lower limit could thus fill the disk, and a node that still served would stay down until 48 MiB per loop are free.

**Rejected** for that limit, without a run. Deleting whole tables needs no space, but ignores snapshots, and uncovers older versions. A file that reserves the space would only fill the disk earlier.
