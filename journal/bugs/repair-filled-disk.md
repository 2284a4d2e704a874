# The repair of one flipped bit filled the disk

**Found by** an independent tester. With a database of 477 MiB, 486 MiB free and 1.6 MB/s of inserts, the copy filled the disk, and the node restarted.

**Cause.** The copy starts once the size of the database is free, and the writes during it go to both databases.

**Fix.** With less than twice that size free, `InPlaceRepair` first tries to correct all files. The copy starts only if a replica is lost or a file stays damaged.

**Rejected.** A higher minimum for the copy, which would leave a destroyed block unrepaired where an idle node can copy its database.

**Test.** `BitFlipRepairTest.correctsATableWithoutACopyThatWouldBarelyFit`, which fails without the fix.

**Cost.** On such a disk, a required copy starts up to two reads of the database later.

**Limit.** A required copy could still [fill the disk](repair-copy-ignored-free-space.md).
