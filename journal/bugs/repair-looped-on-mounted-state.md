# After a repair, a node with a mounted state directory restarted without end

**Found by** an independent tester. With a volume at `loop-0/state` and one flipped bit, the node stopped 9 times in 50 s with `Device or resource busy`.

**Cause.** The cleanup deleted the directory of the replaced database, and its failure counted as a disk error at each start. Behind a symbolic link, the files stayed.

**Fix.** The cleanup deletes the files, and leaves a directory that it cannot delete.

**Test.** `RocksDbDamageTest.deletesOnlyTheFilesOfAPredecessorOnAnotherVolume`, which fails without the fix.

**Cost.** None. The new database is still created beside the mount point, on the volume of its loop.
