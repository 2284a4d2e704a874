# A damaged entry of a stalled shard blocked the truncation of the log

**Found by** a reviewer, from the code.

**Cause.** `EntryRelocator` gave up at an entry that it could not read. That entry kept all later segments on disk for as long as its shard had no majority.

**Fix.** The replica still has its unapplied entries in memory, and the relocation copies a damaged one from there.

**Test.** `StalledGroupTest.boundsTheLogAlthoughTheStalledEntriesAreDamaged`, which fails without the fix.
