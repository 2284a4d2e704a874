# The directory `damaged/` keeps the space that a rebuild needs

**Found by** an independent tester. A node with 300 MiB of rows and 250 MiB free lost both copies of `node.meta`. Snapshots filled its disk, and it stayed down.

**Cause.** Such a node moves all its files to `damaged/`, which only an operator deletes. The error of the full disk names that directory.

**Open.** Without its records the node does not know which shards the files hold, and one of them may be a last copy. A safe deletion needs proof that each shard has a leader, which was not built.

**Test.** `DataDirectoryTest.returnsTheSpaceOfDamagedFilesToARebuildOnAFullDisk` is expected to fail.
