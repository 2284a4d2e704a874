# Low disk space and one flipped bit stopped the scans of a shard

**Found by** an independent tester. The node kept leading, did not repair the table within 80 s, and all scans of its shard timed out.

**Cause.** Below the disk reserve, the third level-0 table stops writes until a compaction succeeds, and the damaged table failed each one.
The repair lifts that stall, but it was queued behind the stalled write.

**Fix.** The thread that checks background errors stops the compactions, and with them the stall, once one has met damage. A repair that waits for
space no longer stops compactions that still succeed, since they may free it.

**Test.** `RocksDbDamageTest.staysWritableIfUrgentCompactionsMeetDamage`.
