# Three wrong assumptions about glibc and RocksDB

**Found by** an independent audit, which read the libraries' sources.

| Assumption | Effect | Fix | Test |
|---|---|---|---|
| libc exports `gettid` | It does only since glibc 2.30, so no node started on RHEL 8 | `syscall` with its number | `LinuxThreadsTest` checks the id. CI has no such libc; see below |
| Only we set the cancel flag of `CompactRangeOptions` | `AbortAllCompactions` sets it too, and the collector then freed no large value | The collector resets it before each compaction | `AbortedReplacementTest.collectsLargeValuesAfterAnAbortOfAllCompactions`, which sets the flag itself |
| A checkpoint creates only `state.N` | A crash left the links of `state.N.tmp`, which keep the space of a whole database | They are deleted when the loop opens | `AbortedReplacementTest.deletesTheLinksOfAnInterruptedCheckpoint`, which creates that directory itself |

A JVM on glibc 2.28, from conda-forge, got its thread id with the fix, and an exception for the missing symbol without it. A whole node was not run there. The last two were not shown on a real node.
