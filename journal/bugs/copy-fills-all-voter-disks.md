# The log that was retained for a copy filled the disks of a majority

**Found by** an independent tester. A drain at 1 MiB/s under 6 MB/s of writes stopped two of three voters with full disks.

**Cause.** Since `7a4cb77a` all voters retain the entries after a snapshot in transfer, and none checked its free space. Before, the leader alone had that defect.

**Fix.** `LogRetention` releases the entries for good when space is low. The other voters only spare a second copy after a leader change, so they release them
before any pin ends. The sender continues to three quarters of the reserve, because copies are the remedy for a full disk. The release needs no flush of the state.

**Test.** `SnapshotProgressTest.retainsTheLogOnlyWithFreeSpace`, which fails without the fix.

**Cost.** A copy whose concurrent writes do not fit on the sender's disk repeats until the load falls. The sender logs the cause.
