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

## Result on one machine

The runs include the other changes of their commits. Hosts differ between the tables and, where stated, between rows.

40,000/s for 40 s after a warm-up of 20 s, alternating on one quiet host:

| Build | Server CPU per commit, µs | Of which compaction | Client CPU, µs | Commit p99, ms | Worst second, ms |
|---|---|---|---|---|---|
| `678d0f45` | 217, 206, 200 | 20, 13, 13 | 81, 83, 82 | 22, 15, 17 | 39, 26, 40 |
| `d03b189e` | 121, 128, 124 | 0 | 67, 64, 66 | 15, 15, 15 | 16, 17, 16 |

The ratio of the medians is 0.60. **That flatters the new build,** whose first compaction comes after these runs. At 48,000/s it cost 131 µs in the first 90 s and 147 in the next 90, of which
compactions took 14. The release was not measured that late. The nodes had 16 cores, so they compiled [with traps](warm-up.md#a-takeover).

| Offered | Build, host | Limits held | Commits/s | Commit p99, ms | End-to-end p99, ms | Failures | Server CPU, µs |
|---|---|---|---|---|---|---|---|
| 48,000/s for 180 s | `d03b189e`, the same | Yes | 47,996 | 16 | 46 | 0.006% | 139 |
| 64,000/s for 60 s, `--skew 0` | The same | **No:** four seconds with steal | 64,003 | 54 | 134 | 0 | 136 |
| 64,000/s for 180 s | `db975fbe`, another | **No** | 60,374 | 94 | 2,064 | 5.6% | 169 |

In the last run the loops used 7 of 16 cores, so CPU is not the limit. Two others are:

- **The disk.** The three logs write 5.6 KB per commit, or 360 MB/s, and the state about 200. In the worst seconds the device spent 92% of its time in flushes at 470 MB/s, and a sync took 30 to 160 ms.
  Every run at 56,000/s or more that reached its compactions showed such stretches. A synthetic load of 570 MB/s for 100 s had a p99 of 1 to 8 ms on the quiet one, and 900 MB/s for 10 s never stalled. The cause inside the host is unknown.
- **The hottest key,** by calculation: with 4 million keys and the default skew it is offered 130 writes/s at 64,000/s, and a commit takes 8 ms. The median second had an end-to-end p99 of 1.4 s,
  against 31 ms without skew on the other host. That was not isolated.

## Discards are not shown to be the cause

The stalls of `log-compression.md` came with discards of deleted tables. Those deletions were already paced, in steps of 4 MiB. These machines mount ext4 with `discard` and without a journal, so each step waits for the device.

A C program on a quiet host synced 12 logs every 4 ms, and wrote and deleted 200 MB/s of files of 64 MiB. Each variant ran three times for 4 s, in turns.

| Files | Sync p99, ms | Longest sync, ms |
|---|---|---|
| Never deleted | 1.5, 1.7, 1.4 | 5, 9, 5 |
| Overwritten, so without allocation or discard | 1.3, 1.2, 1.2 | 2, 2, 2 |
| Deleted in steps of 512 KiB | 1.3, 1.7, 1.6 | 2, 10, 3 |
| **In steps of 4 MiB, as in the product** | 1.2, 1.2, 1.6 | 2, 2, 4 |
| At once | 8.4, 6.5, 8.8 | 15, 11, 18 |

So the existing pacing works, and neither smaller steps nor reused files gain anything there. RocksDB could reuse a file only through a native file system plug-in, because it truncates each new table.

The product then ran on that host at 60,000/s for 144 s. Its device needed 0.1 to 0.2 ms per cache flush in calm seconds, and 0.5 to 4.7 ms in 13 of the 16 with a commit p99 above 50 ms.

| Seconds | Discards, MB/s | Commit p99 above 50 ms |
|---|---|---|
| 0 to 80 | 0 | In 4, at 400 to 460 MB/s of writes. Other seconds were calm at 500 |
| 81 to 98 | 30 to 120 | In 7 |
| 99 to 120 | 90 to 240, with up to 540 of writes | In none |
| 121 to 143 | 130 to 260 | In 5 |

Stalls are three to four times as frequent while compactions run, but they also occur without a discard, and the highest discard rates passed without one. **The host's disk slows down for seconds, and the guest's
counters do not show why.** On another host, 52,000/s with 4 loops met such a stall after 102 s, with flushes of up to 22 ms, and had not recovered 40 s later: 5.1% failed. Its loops, half busy before, stayed at 75 to 85%.

## Sorted inserts

Batches reach the memtable in key order, but RocksDB searches from the top of the skip list whenever a key is not adjacent to the previous one. With `memtable_insert_with_hint_prefix_extractor`, it starts at the previous key.
A driver wrote the same sorted batches of 40,000 rows or deletions to two databases in turns, on a busy machine:

| | ns per entry, in six memtables |
|---|---|
| Before | 1,733, 1,581, 1,510, 1,687, 1,710, 1,576 |
| With the hint | 1,232, 1,170, 1,131, 1,205, 1,179, 1,197 |

Inserts had 6.8% of a node's profile without RocksDB's threads, so this is about 1.5% of a commit. That is below the noise of a whole run.
