# Costs that follow the load

## Problem

At 6,000 reservations/s on 3 nodes with 2 loops and a round trip of 1.5 ms, `678d0f45` used 605 µs of server CPU per commit, three times its cost at 50,000/s.
A loop synced separately for each of the three leading nodes: a commit took 0.98 syncs, 2.5 socket writes and 5.7 context switches of loops and log threads.

## Method

Servers ran on 5 cores of a virtual machine whose other cores were overloaded, with 600,000 keys and a shared disk. Thread times are from `schedstat`, in µs per commit for all nodes.
A *switched* run alternates its variants every 4 s, five or six times each, and gives the median for loops and log threads. Its samples differ by 10%, so a gain below 4% is only a hint.
Other figures are single runs. *Spread* is the case above. *Gathered* has one leading node, 5,000/s from 12 sessions, and no added round trip.

## Roofline

| For each loop and round of 4 ms | Unit cost here, µs | Minimum | Spread | Gathered: leader; follower |
|---|---|---|---|---|
| Syncs | 200 to 230, in 4 context switches | 1 | 1.1 | 1; 1 |
| Wake-ups of the loop | 22 | Leader 2, follower 1 | 5.7 | 4; 2.3 |
| Replication packets | 20 to write, 6 to read | 1 per peer and direction | 4 | 2; 1 |

A spread loop wakes for an early poll, the round, two appends, its sync, two acknowledgements and its timers, some of which coincide. In all, a round has about 500 µs of
fixed costs per loop. That is 125 µs per commit at 6,000/s with 6 loops, and 47 at 40,000/s with 15.

A sync is three disk requests in series: the data, the inode and the flush. On ext4 without a journal, `fdatasync` writes the inode for its modification time, and no open flag prevents that.

## Changes

| Change | Method | Before | After | Commit p50, ms |
|---|---|---|---|---|
| The load counts more on a slower network, so the spread case has aligned rounds of 4 ms | Switched, 1 core of steal | 498 | 441 | 12.7 to 16.6 |
| Polls begin only as early as the previous round's work suggests | The same run | 441 | 428 | 16.6 to 15.7 |
| `SyncPacer` counts leading endpoints instead of groups, and waits for their transit time | Not measured by itself. Syncs per commit, with the longer rounds | 0.98 | 0.27 | |
| A node reads each clock once per task, timer or frame | Samples in the vDSO, two profiles | 9.3 | 3.9 | |
| All four (`fb645aaa`), against `678d0f45` | Whole processes, one pair without steal | 605 | 468 | 9.6 to 11.1 |
| A deferring loop queues its own requests too, and so reads all its sockets first | Chunks that miss their round, gathered and switched | 3.5% | 2.1% | 4.7 to 4.3 |
| Segments are zero-filled in writes of 16 KiB instead of 1 MiB | Log threads of two nodes in one run | 23.7 | 22.4 | |

- **Longer rounds cost latency:** 1.5 ms of the median here, and as much in each phase of a hot key's cycle. The first version lowered the load of the longest rounds for all networks.
  By arithmetic, that would have halved the rate of 8 to 64 closed-loop clients on a fast one, so the weight follows the round trip. They still lose about a quarter at 1.5 ms; neither was measured.
- **Fewer polls had a defect,** which reading the code showed. A loop that was stalled during its two polls asked for its round too late to join it, and waited for the next. It may now join an aligned round at any time.
  The gain was not measured.
- **The zero fill** matters because Linux 7.3 caches a file in folios of the size of its first writes. In a C program, a sync of 24 KB took 212 µs of CPU after writes of 1 MiB, 166 after writes of 16 KiB,
  and 153 with `O_DIRECT`. The node gained a quarter of that.

`f5573e0a`, which also has changes to the leader, used 477 µs against 632 for `678d0f45` in one later pair, with medians of 12.4 and 11.0 ms. **That is 0.76 of the release, and misses the target of 0.6.**
One idle client, alternating between both clusters every 100 ms, had median commits of 1,175 against 1,199 µs for one key, and 1,749 against 1,806 µs for seven.

## No gain

| Variant | Result |
|---|---|
| Aligned rounds of 2 ms | 477 against 441 µs, and a median of 17.2 against 16.6 ms, under steal |
| One poll, at the round | 366 against 363 µs, and 13.0 against 11.9 ms |
| An early poll that precedes the round only by its own work | 363 against 369 µs, but 11.9 against 11.3 ms and 7% more switches of the log threads. The nodes' rounds probably drift apart |
| The log thread completes a sync also for a deferring loop | A sixth fewer wake-ups of the loops, but 373 against 363 µs: the work only moves to a colder core |
| Followers apply entries every 20 ms | 431 against 428 µs |
| `O_DIRECT` for the log | Log threads 22.3 against 22.4 µs with small folios |

## One log for each node: not built

| Upper bound, spread | Two loops | Bound |
|---|---|---|
| Loop 1 skips its `fdatasync`, which is unsafe. Switched | 363 | 339 |
| `--loops 1`, all threads but the compilers. One pair | 432 | 321 |

One sync for all loops would save at most 7%, about 5% of the process. The guess that it was the largest remaining cost was wrong: of the 111 µs that a single loop saves, the log threads have 26 and the loops 73.
A single loop needs no handoff and half of the packets, has 62% fewer wake-ups, and serves batches of twice the size.

| Design | Obstacle |
|---|---|
| One `WriteAheadLog` for all loops | Durable positions, the restart check and damage belong to an endpoint. It needs a migration, and each sync waits for the slowest loop |
| A shared journal in front of unsynced segments | Every byte is written twice. A stale terminator in a segment would falsely prove the end of the log, so the journal needs all damage rules again |
| One log thread, or one flush for several files | The first serializes the syncs. The second is not durable on copy-on-write file systems |
| Linux AIO | A kernel worker does the same waits, so the process would only appear cheaper |
| Rounds of 8 ms under high load | About 23 µs less at 40,000/s by the roofline, but it would nearly halve the rate of a hot key |
| The leader skips its sync or one follower while the others are fast | It removes the redundancy that hides a stalled host |

`shared-threads.md` builds the next step, one thread for several loops, and repeats this bound.
