# After a kill, one flipped bit kept a single node from starting

**Found by** a reader of the code.

**Cause.** A kill leaves unreferenced tables, so `DatabaseVerifier` reads the stored positions before the database is opened for writing. A checksum
error of that read refused the whole database, before the store could correct the bit. A single node stopped, and any other rebuilt all replicas of the loop.

**Fix.** The verifier corrects a flipped bit of the table, and starts again. It still refuses other damage, and deletes nothing.

**Test.** `BitFlipRepairTest.flippedBitInATableAfterAKillLosesNoReplica`, which fails without the fix.

**Cost.** Such a correction is logged, but causes no rewrite and does not count in `damaged_stores`.
