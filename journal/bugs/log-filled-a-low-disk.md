# The log filled an almost full disk

**Found by** an independent tester's script for [an earlier bug](low-disk-blocked-repair.md): with 120 MiB free and a flipped bit, the node sometimes stopped with a full disk.

**A wrong guess.** The copy of the damaged database was the suspect. But sizes sampled every 3 s showed that it had ended after 3 s. The log then grew from 98 to 214 MiB, with entries of 0.4 MiB/s.

**Cause.** A low disk released only flushed segments, and only below 32 MiB, the size of one segment. Nothing started a flush before the log had its normal size.

**Fix.** Below three quarters of the reserve, or when a repair needs the space, the log keeps no spare segment, and the state is flushed once per segment.

**Cost.** Such a node writes smaller tables, and a member that lags behind it needs a repair sooner.

**Test.** `LogSpaceTest.flushesEachSegmentOnAnAlmostFullDisk`.
