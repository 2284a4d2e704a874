# The catch-up of a follower

## Problem

A paused follower cost its leader nothing, but [its return did](bugs/follower-return-overloaded-leader.md). The leader read 2.5 to 3 GiB to send about 90 MiB, at up to 75 MiB/s,
on four threads at the priority of its loop. It throttled, and often gave its shards to the other follower, which then did the same work.

## The least work

These figures are calculated. At full size a leader logs 7.4 MB/s of entries, which take half of that on disk. A stall of 15 s leaves 110 MB to send and 55 MB to read.
That is about 50,000 records, and 170,000 patches, each of which needs [its base](log-compression.md) from elsewhere in the segment.

| Step | Cost |
|---|---|
| One sequential copy of the backlog, and a cache miss of 0.6 µs for each record and base | 0.15 s, the limit |
| A system call for each of them instead, at the 3.2 µs that were measured with decoding | 0.7 s |

So the work is small, and what matters is its rate: 0.7 s are most of a core for one second, or 7% of one for ten.

## Options

| Option | Verdict |
|---|---|
| **Read only the runs of a shard's own records** | Chosen. The index has each address, so it needs no state |
| A cache of blocks that the shards of a loop share | Not built. It would get near the limit, and so save about 5% of one core. But it needs a whole segment of heap for the bases, and the shards must advance together |
| Map the segments | Not built. A read error becomes a signal, and a mapping per read interrupts the loops' cores to flush their TLBs |
| The other follower sends the backlog | Not built. Every commit depends on that follower meanwhile, and it needs new messages |
| One read at a time per loop, and then a pause of seven times its duration | Rejected on paper. It needs a queue of permits, and a stall of the disk would lengthen the pause |
| Keep the credit for new entries, but start it at 0 | Rejected on paper. Credit must accrue while the window is closed, or a follower behind a slow link never converges. So a slow follower would still collect a window per shard |
| **A read waits for its reservation in the loop's rate, or for new entries of half the size of the last read** | Chosen. It has no balance, so nothing accumulates during an absence, and a stream still gets twice its write rate |
| The rate falls with the square of the idle share | Built first, `d9bc093f`. Two loops at 40 to 45% sent 35 to 57 MiB/s beside 7 MiB/s of writes. That took 15 to 22% of a core for reads, and the loops waited up to 7% of the time for a core |
| **With its cube** | Chosen. From a utilization of 50%, a loop has the lowest rate of 8 MiB/s. An idle one keeps 64 |

The existing slowdown follows the delay of the loop, which rises only once the harm is done. Repairs keep that rule alone.

A read used to end at the first entry in memory, which had moved on when the read returned. It now extends to the durable index, so the last one reaches memory.

## Gain

Three nodes with one loop on two cores each, 30 shards with one leader, 3,500 reservations/s, the log in memory with syncs of 0.3 ms. A follower is paused for 15 s.
The figures cover the 10 s from its return. The first two rows alternated. The host was busy, so the table gives the mean steal of 16 cores.

| Build | Commits of 50 ms or more | Commit p99 of the worst second, ms | Refused | MiB read | CPU of the reads, s | Peak MiB/s | Steal, cores |
|---|---|---|---|---|---|---|---|
| `59f784d2` | 2.1%, 31%, 12% | 100, 1,117, 169 | 0, 354, 12 | 2,545, 832, 2,960 | 1.0, 0.5, 1.6 | 68, 54, 75 | 0.5, 1.0, 1.2 |
| `fa5eada0` | 0, 0.5%, 0 | 26, 57, 23 | 0 | 161, 158, 160 | 0.8 | 17, 18, 18 | 0.5, 0.7, 0.2 |
| Only the exact reads, one run | 7.9% | 132 | 0 | 154 | 0.8 | 86 | 1.8 |
| Only the pacing, one run | 0.2% | 50 | 0 | 2,720 | 1.3 | 16 | 2.5 |

The reads are those of the first leader, which lost its shards in the second and third old runs. They include about 45 MiB and 0.09 s that its background threads also use without a catch-up.
In the new run with 57 ms, a second before the return had 65 ms. The catch-up now ends 11 s after the return instead of 4 s.

**Wrong guess: the repeated reads are the main cost.** They were copies from the page cache at 0.3 to 0.5 µs per KiB. The exact reads move a twentieth of the bytes in three times the calls, and save only
20 to 50% of the CPU time. The pacing brings most of the gain. A log that has left the page cache was not measured.

## During the stall

| Fault | The leader's cost |
|---|---|
| Pause | In the three new runs, the loop used 514 to 530 ms a second, against 524 to 550 before. The collector used 4 to 5, against 2 to 3. The leader keeps 256 KiB per shard instead of 32, and reads nothing |
| Syncs of 450 ms | The window of 4 MiB per shard covers them. The follower received the same 7 MiB/s, and the leader read nothing |
| A link of 10 Mbit/s | The leader read about what the link took |

## Other faults

Single runs with two loops on four cores, 10 shards and 5,000 reservations/s. No request failed.

| Fault | Build | Commit p99 of the worst second, ms | Steal, cores |
|---|---|---|---|
| `bench reservation --fault slow-link-follower`, 15 s | `fa5eada0` | 34; 25 in the worst 10 s | Not recorded |
| `--fault slow-disk-follower`, 15 s | `fa5eada0` | 28; 18 in the worst 10 s | Not recorded |
| The return from 15 s at 10 Mbit/s | `d9bc093f` | 49 | 2 to 4 |
| Killed, and back after 23 s | `d9bc093f` | 47 during the catch-up | 1.5 to 3 |
| Cut off for 30 s. It needed no snapshot | `d9bc093f` | 123 before the return, and 133 after it | 3 to 6 |

The last run missed the limit. Its leadership moved three times, once before the return, and the run does not separate the catch-up from the steal.
