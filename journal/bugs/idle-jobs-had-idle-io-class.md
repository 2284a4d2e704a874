# Flushes and compactions had the idle I/O class

**Found by** a reader who compared the code with the kernel's source.

**Cause.** Linux derives the I/O class of a thread without an explicit one from its scheduling policy, and maps `SCHED_IDLE` to the idle class. `mq-deadline` holds those requests back while others are pending.
The watchdog of `JobPriorities` sees only runnable threads, so on a busy disk with spare cores, memtables could fill and writes stall.

The kernel's behavior was measured with `dd`, not with a node: 100 direct writes of 256 KiB beside four direct readers, on Linux 7.3 with `mq-deadline`, alternately.

| Writer | Seconds |
|---|---|
| Default policy | 0.27; 0.17; 0.18 |
| `SCHED_IDLE` | Unfinished after 5, at 39%; the same, at 64%; 0.64 |
| `SCHED_IDLE` with the best-effort class | 0.27; 0.24; 0.23 |

**Fix.** `LinuxThreads.setIdlePolicy` first gives a thread without a class the one that it had by default. A class that the operator has set stays.

**Test.** `LinuxThreadsTest.givesAThreadAnExplicitIoClassBeforeTheIdlePolicy`.

**Cost.** One system call per job. On such a disk, the log's syncs no longer overtake these jobs, which only their pacing limits, as with the scheduler `none`.
