# A replica that stored entries without applying them blocked the truncation of the log

**Found by** an independent tester, from the code. A replica that waits for a snapshot is such a group.

**Cause.** `EntryRelocator` skipped a group with recent entries, and gave up when one was appended. Its oldest entry then kept the log of all other shards on disk.

**Fix.** A relocation follows the appends, and copies the newest entries from memory. Only a replaced or a flushed entry ends it.

**Tests.** `StalledGroupTest.boundsTheLogAlthoughAStalledGroupKeepsAppending`, which fails without the fix, and `keepsAllEntriesThroughCrashesWhileTheGroupsGrow`.
