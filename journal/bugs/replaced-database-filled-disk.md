# One flipped bit of a `MANIFEST` filled a disk of twice the live data

**Found by** an independent tester. A node with 640 MiB free discarded a database of 770 MiB, filled its disk with snapshots, and stayed down.

**Cause.** The discarded database was deleted only once all replicas of its loop were complete, and the snapshot of a voter ignores the free space.

**Fix.** It is also deleted once a snapshot has begun to arrive and the disk is below its reserve plus 128 MiB per loop. Without a snapshot it stays, because
it may be the last copy. The error of a full disk names such databases, and the directory `damaged`, which only an operator deletes.

**Tests.** `SnapshotProgressTest.deletesAReplacedDatabaseEarlyOnlyIfTheSnapshotLacksSpace` and `DataDirectoryTest.namesTheDamagedFilesOfAFullDisk`.
Both fail without the fix.

**Cost.** On an almost full disk, the damaged files of one shard can be deleted after a snapshot of another has begun.
