# Latency spikes from the state's background work

## Problem

Runs of over a minute missed the latency limits at rates that 10 s runs kept. The design profile blamed state writers that run together, and the first
compaction. On 90 machines, leaders lost elections mostly in seconds in which they wrote 30 to 65 MB/s, against 10 to 20 otherwise.

## Method

"One machine" is 3 nodes with 5 loops on 16 of 32 cores, 15 shards, 4 million keys, and clients on the other cores. A script sampled each thread's
`schedstat`, the disk's counters and the JVMs' pauses every second, and synced a 4 KiB file of its own every 10 ms. Figures are single runs unless stated.

At 60,000/s, the twelve worst of 150 seconds had two causes. In nine, the probe's sync took 40 to 93 ms, against 7 in the median second. In the other three,
the writers used 2 to 4 cores at once, and the loops waited 4 to 6 s per second in run queues. Pauses of the collector stayed below 16 ms.

## CPU: only `SCHED_IDLE` helps

A C program on 4 cores had four threads that ran 1.7 ms and slept 1.4 ms on average, beside three busy background threads. The second pair of columns adds eight busy
threads of default priority, as on an oversubscribed machine. The kernel uses EEVDF.

| Background threads | Delay of a round, mean / p99, ms | Oversubscribed: their cores | Their longest stall, ms |
|---|---|---|---|
| None | 0.2 / 2.0 | | |
| Default | 1.8 / 6.7 | 0.79 | 32 |
| `SCHED_BATCH`; also with a slice of 20 ms | 2.4 / 9.6; 2.5 / 8.9 | 0.81; 1.04 | 44; 76 |
| Default, and the loops with a slice of 0.5 ms | 3.4 / 15.9 | 0.92 | 37 |
| Nice 10 with `SCHED_BATCH`; nice 19 | 2.2 / 9.2; 1.9 / 7.9 | 0.12; 0.02 | 213; 924 |
| `SCHED_IDLE` | **0.4 / 4.1** | 0.005 | **1,318** |

**Wrong guess: a nice value would do.** It is what RocksDB's `lowerThreadPoolCPUPriority` sets. The likely reason: a waking thread looks for an idle core, and
only a core that runs `SCHED_IDLE` counts as one, so loops still queue behind each other.

The last column is the danger. A starved thread can hold a lock of `malloc` or of RocksDB, and in Java code it blocks every safepoint. With whole writer threads in
`SCHED_IDLE`, a safepoint once took 347 ms to reach. `JobPriorities` therefore lowers only native work: the insertion of a large batch, and the creation of a table.
A watchdog restores the priority after one sample without progress, and lowers none before it has seen 3 s of jobs that ran longer than they waited.
Linux lets a thread leave `SCHED_IDLE` only with `CAP_SYS_NICE` or `RLIMIT_NICE`, so a process without them keeps the default priority.

| One machine, 56,000/s for 110 s | Loops' run-queue wait, µs per commit, in each half |
|---|---|
| Before | 26, 25 |
| Random turns, paced and fewer flushes | 14, 21 |
| Also `JobPriorities` | 10, 14 |

Writers ran together because every replica reached its size limit at the same rate from the same start. Each turn now has a random length and a random size limit.

Slicing a batch was not built. RocksDB may flush between any two writes, so a slice would have to end at a log entry, which gives up the version chains.

## Disk

Flushes wrote at full speed. They now share the rate limiter of the compactions, and add three times the recent write rate to it, so a flush takes at most a third of the
time to the next one. A flush that an install or a deletion waits for is not limited, and neither is one with a second full memtable behind it.

Its first version lifted the limit to 16 GiB/s. The limiter keeps the unused tokens of one period, so the next compaction could start with a burst of 160 MB. That is the likely reason why one outran the check of the free space in a test.

The databases of a node compact their rows at 8 to 12 tables. With 8 for all, the first compactions of all 15 loops ran in the same minute.

Flushing half as often made the log release 8 segments at once, of which it kept 6. The others were deleted, discarded and filled with zeros again: a median of
32 MB/s of discards on one machine, and 0.1 once it keeps 14.
