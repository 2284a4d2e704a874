# Loops that share a thread, and one packet per round

## Problem

On 90 servers, a packet costs about 50 µs of the node's own CPU, and each wake-up is a chance to be stalled by the host (`customer-peak.md`). A follower with two loops needed four threads
for one acknowledgement, and two packets in each direction. Its loops were 14% busy each. A leader sent a proxy 1.6 packets of replies for each one of requests.

## Method

Three nodes with 2 loops on 5 cores of a virtual machine, whose other cores and whose disk were overloaded. *Gathered* has one leading node at 5,000/s, and *spread* is the low rate of
`rounds.md`. Most comparisons switch their variants every 4 or 5 s within one run, three to five times each, and give medians. Samples of one variant differ by about 5% in CPU time and 1 ms in
the median, so smaller differences are only hints. Thread times and context switches are from `schedstat`, and packets from `ss`, with bare TCP acknowledgements.

## Design

| Question | Choice | Rejected, and why |
|---|---|---|
| How loops share a thread | A loop moves with its tasks, timers and channels (`MovableIoLoop`), and a `LoopWorker` runs each phase of an iteration for all its loops | A lock with which any thread runs an idle loop: its timers and sockets still wake its own thread, and a leader is never idle. Fixed socket threads: half of the requests keep their handoff |
| When | Merge after a second below 65% in sum. Split above 70%, or when a replica wins an election | The utilization alone: it showed a takeover only after 60 to 100 ms on separate machines. Wall time instead of CPU time: each stall of the host would cause a split |
| Who syncs | A pure follower syncs one log on its own thread. The others run in parallel, and all complete together. A standby thread takes the loops if the sync lasts 10 ms | See the tables |
| One write per peer | The last loop of a round writes, within 1 ms | Waiting for any busy loop would also delay acknowledgements |
| One write per client | Loops report proposals and commits, and the last one to commit a round writes | The former barrier took any reply for a loop's round, so an immediate reply moved it out of phase. Its time limit also fell with the write rate, to about 1 ms for 25 proxies |

## Gains

| Gathered, per second and node | Before | One socket | Also one thread | Also its own syncs, in series | Final |
|---|---|---|---|---|---|
| Leader's packets to peers, data + bare | 1,067 + 117 | 554 + 497 | 561 + 305 | 571 + 68 | 563 + 68 |
| Follower's packets | 742 + 147 | 710 + 110 | 528 + 30 | 395 + 33 | 396 + 33 |
| Follower's context switches in loops and logs | 3,133 | 3,496 | 2,707 | 1,939 | 2,286 |
| Their CPU, % of a core | 35.6 | 32.2 | 27.3 | 23.2 | 24.0 |
| Commit p50, ms | 4.7 | 4.1 | 4.2 | 4.4 | 4.3 |

The first and the last column are runs of their own. Of a follower's packets, 250 acknowledge the rounds and 100 are pings to the other follower. Each sync is four of its context switches.

**One socket alone saved almost nothing:** the follower still answered twice, and the leader's kernel then acknowledged those two packets by itself.

| Change | Load | Before | After |
|---|---|---|---|
| One thread for both loops | Spread | 376 µs per commit, p50 10.8 ms, 3,000 wake-ups of a node's loops | 314 µs, 9.1 ms, 1,335 |
| The syncs complete together | Spread | 331 µs, 1,743 packets a second | 311 µs, 1,548 |
| A follower applies after its acknowledgement | Gathered | p50 4.56, p99 13.9 ms | 4.38, 10.9 ms |
| Its syncs in parallel instead of in series | Gathered, while the disk was slow | p50 6.7 ms | 4.3 ms |
| One write per client and round | Gathered, one proxy, 235 to 250 rounds a second; one pair | 737 packets of replies | 311 |
| One socket for 5 loops, which share no thread | 40,000/s on a quiet machine, three pairs | 150, 126, 117 µs; 0.48 packets per commit; p99 16.6, 16.4, 15.8 ms | 139, 132, 130 µs; 0.31; 16.5, 16.5, 16.6 ms |

In the last row, the median replication rose from 1.9 to 2.2 ms, because one loop reads for all. With these changes and others (`customer-peak.md`), 90 servers reached a commit p50 of 21 ms and a p99 of 43 ms.

On a quiet machine, `ce4a4646`, which also has changes to the leader and the state, alternated with `678d0f45` in the spread case on 16 cores. **It used 0.38 of the release's CPU:** 229, 230 and 218 µs per commit
against 610, 595 and 614. Its median was 8.0 against 7.5 ms, and its p99 11.6, 12.3 and 14.2 against 12.5, 10.9 and 10.5 ms.

Not measured by themselves: the `WriteBudget` for a node's own requests, one read of the clock per event, and `TCP_NOTSENT_LOWAT`. The last keeps a repair of one loop out of the kernel's buffer, where
it would delay the entries and heartbeats of the others.

## One idle client

Clusters with 4 loops ran at once, and their clients alternated every 100 ms. The table has the median of a transaction of blind writes, in µs. The shared disk made all times long.

| Run | 1 key: `678d0f45`; shared threads | 7 keys: the same |
|---|---|---|
| All syncs of an iteration complete together; four runs | 2,363; 2,439 and 2,142; 2,287 and 1,593; 1,556 and 3,386; 3,353 | 4,087; 4,079 and 3,288; 3,750 and 2,311; 2,441 and 5,214; 5,301 |
| **A leader with short rounds starts and completes each sync by itself;** the last of those runs | 3,386; 3,410 | 5,214; 5,179 |
| The same without shared threads | 3,386; 3,530 | 5,214; 5,496 |

The chosen variant equals the release in its one run. Its gain of 2% is within the noise; the reason for it is that a log which waits for the others starts its next batch late.

## No gain

| Variant | Result |
|---|---|
| A gathered leader at 86% in sum runs on one thread | 70% of a core, but a p50 of 5.5 instead of 4.4 ms |
| A leader syncs on its own thread too | Spread: 270 against 314 µs, but a p50 of 12.4 against 9.1 ms |
| One poll, at the round, on a shared thread | 329 against 314 µs, and 10.9 against 9.1 ms |
| A guess that BBR's pacing delays the bursts of entries on separate machines | `ss` showed pacing rates of 7 Gbit/s. The round trip of the faster follower was 3.3 ms with its sync, against 1.7 ms for an idle link |

A node still sends a bare acknowledgement whenever two packets of requests arrive between its replies, so a client's pass should not be shorter than a round.

## One log for each node: still not built

With loop 1 skipping its `fdatasync`, which is unsafe, the spread case cost 297 instead of 314 µs, and its median was 8.6 instead of 9.1 ms. By the profile, a real single log would save up to 8%.
A C program wrote 48 KB every 4 ms, 400 times per variant, alternating:

| Variant | p50, µs | CPU, µs |
|---|---|---|
| One file | 711 | 234 |
| Two files on two further threads | 961 | 602 |
| Two files in series | 1,261 | 403 |
| In series, after `sync_file_range` has started the second write | 902 | 293 |
| `sync_file_range` for both, and one `fdatasync` | 706 | 254 |

The last is durable only where the file system overwrites in place, which a copy with reflinks ends on XFS. The one before it had both inodes in one directory, which the logs have not.

A single log needs a lock, positions and restart checks per loop inside it, and a migration, all in the code that keeps acknowledged data. It also needs a barrier: loops on threads of their own
would otherwise sync in series, and with one, the slowest delays all. On 90 servers, the median replication took 5.6 ms where a client's round trip took 5.4, so 0.25 ms was not worth that.

## A race in the first version

An accepted channel was not moved to its owner if that loop ran on the accepting thread. After a split, two threads used the socket's state, and a stream stalled or the node stopped.
The test of moves found it only on an overloaded machine, where the loops had merged before the client connected. It now merges them first. **The thread no longer identifies a loop.**
