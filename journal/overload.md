# Admission control

## Problem

Above capacity, throughput collapsed and stayed low after the load fell. Queues formed in socket buffers and in the log,
where the node's bound on unanswered requests saw them too late. Long holds caused conflicts, retries and resolutions.
On 3 nodes of 2 loops, 25,000 requests/s gave 5,500 commits/s with 69% aborts and a commit p50 of 432 ms.

## Decisions

- **Admit whole transactions in the session.** A node that refuses one read wastes the reads of the other shards.
- **Measure latency in the session, and send no marks from nodes.** Marks were the first plan and were not built. A node
  cannot observe its socket buffers, a saturated client loop or its own silence; the sender observes all three. The
  cost is a baseline for each endpoint, which a session that connects during an overload measures too high.
- **One window, with a bypass for uncongested shards.** A window for each endpoint needs a permit from each of about 7
  queues. It was not built.
- **Permits expire**, instead of being returned and taken again around intent queues and application code.
- **Refuse only a growing backlog.** A fixed limit on the wait would fail the oldest requests of a bulk load.

## Simulated results

`OverloadTest` has the setup: 3 nodes, 200 µs for each received frame, 3 keys of 30,000, a peak of about 1,600 commits/s.
The load is 4,800/s for 5 s, then 800/s. Seed 1. Variants were temporary edits.

| Variant | Commits/s in the burst | After the burst | Commits/s in the burst, 150 ms timeouts |
|---|---|---|---|
| No admission | 627, 550, 264, 291, 0 | no new transaction commits for 6 s | 97, 0, 0, 0, 0 |
| Window, oldest first | 1,517 to 1,676 | max latency 1,109, 555, then 53 ms | 214, 19, 0, 14, 0 |
| Window, newest first, no refusals | 1,532 to 1,624 | the backlog takes all capacity for over 7 s | 963, then 1,538 to 1,583 |
| All | 1,571 to 1,648 | max latency 140, then 63 ms; none refused | 963, then 1,538 to 1,583 |

So the window provides the goodput, the order provides it under short timeouts, and the refusals provide the recovery.
With zones 10 ms apart and no CPU limit, results were identical with and without admission. On 9 nodes, with one shard
at 3,000/s, all transactions on the other shards committed within 26 ms (34 ms before). On 3 nodes they did not: the
slow leader's shard moved to a node that leads another shard, and up to 70% of them were refused.

## What failed

- Onset after 4 delayed intervals was too slow, because intervals lengthen with the node's loop iterations. Onset by
  elapsed time raised the first second's goodput under short timeouts from 619 to 963.
- Latency samples alone missed 8,000/s on one shard: the leader fell silent, lost its leadership, and its successors fell
  silent too. Goodput by second was 133, 0, 1, the same as without admission. One decrease for a silent backlog gave 393,
  34, 113. Repeating it every 100 ms gave 737, 1,230, 1,140.

## Real processes

3 nodes of 1 loop on 3 cores, 2 clients on 3 other cores, C1 compiler only, 400,000 keys, `--skew 0`, 2,400/s with
12,000/s for 5 s. Other work used the same cores (load average 40 to 55 on 32 cores), so these single runs are noisy, had
elections throughout, and give no peak rate. The burst was a temporary edit of the arrival schedule.

| Run | Commits/s in the burst | Commit p50 in the burst | End-to-end p99 in the next seconds |
|---|---|---|---|
| No admission (collapsed in the warm-up already) | 85 to 731 | 913 to 1,958 ms | about 10 s until the end, 8 s later |
| Before the two fixes above | 2,479 to 4,047 | 29 to 41 ms | 253, 80, 214, 52 ms |
| Final, on a new cluster | 1,763 to 2,560 | 23 to 28 ms | 1,147, 75, 522, 89, 54 ms |

Recovery aborted 4,332 attempts without admission, and 19 and 52 with it. Its delays therefore got no congestion term of
their own; they already grow with the peers' round trip. The node's lower bound for reads was not measured by itself.

## The backlog's cost to the collector

With 2 client processes and 40,000 requests/s against a capacity of about 5,000 (a busy machine, single runs), each client held one
second of waiting transactions, all of which were refused in the end. Its young collections took 90 to 240 ms, every 400 ms, and the
delayed replies counted as congestion. A session now keeps 2,048 of them once its backlog has grown for 300 ms. The pauses then fell to 20 to
100 ms after the first second, and goodput rose from 1,711/s to 2,081/s, which is within that machine's noise.

## Slices of requests

A loop read all its sockets before it ran a timer, so a burst could lengthen its iterations beyond the election timeout. `RequestScheduler`
now serves 512 requests at a time. It counts requests instead of reading a clock, which keeps it deterministic. Its own gain was not measured.

## Delays that throttling cannot remove

On a machine that other work kept busy, sessions refused 40 to 90% of 1,000 requests/s in most seconds, although the cluster committed
1,387 in a calm one. The latency probably came from the shared disk. Each report of congestion shrank the window again, down to 4, and the
baseline never moved, because the delay was never continuous for 1 s. The simulator reproduces it with disks that are slow for 750 ms of
every 850 ms, at 800/s for 4 s.

The window now stays at or above the attempts that finish in 100 ms. While that bound applies, the baseline stays too, or else a real
overload would raise it.

| Disk latency | Refused of 3,200, before | After | Slowest transaction, after |
|---|---|---|---|
| 14 ms | 0 (170 still waited) | 0 | 148 ms |
| 18 ms | 1,829 | 0 | 180 ms |
| 40 ms | 2,110 | 0 | 676 ms |

In the burst of the first table (4 seeds), goodput rose from 1,508 to 1,653 per second to 1,729 to 1,906, because batches are larger.
The cost is latency: the slowest transaction of the first second after the burst took 249 to 405 ms instead of 148 to 178 ms. In the
next second both stayed under 100 ms.

## A window for each endpoint, and saturation in replies

This replaces the single window, the lower bound of the previous section, and the decision to send no marks. On 90 virtual machines,
sessions refused 40% of 150,000/s while the loops were 50% busy. The baseline was 4 ms, jitter and pacing made the usual latency 15 to
30 ms, some endpoint was always flagged, and each flag cut the one window. Latency alone cannot tell such a delay from a queue. A loop
that has idle time has no standing queue, so replies now say whether it has. Busy time is wall-clock time: a preempted loop is saturated too.

Simulated, seed 1. "Before" is the single window without the lower bound; "after" is `a00ff1b`. The gains of the two changes were not
measured apart.

| `OverloadTest` | Before | After |
|---|---|---|
| 12 nodes whose links gain 0 to 12 ms, redrawn every 200 ms: refused of 1,600 | 1,463 | 0 |
| The same with one node of 400 µs per frame, which 23% of the transactions touch: refused of 3,200 | 3,066 | 81 |
| Burst of 3x: commits/s | 1,556 | 1,907 |
| One flooded shard: commits in 3 s | 3,821 | 3,899 |

Real processes: 3 nodes, a client and 2 spinning processes on 5 cores of a machine with a load average of 60 to 80, at 1,500/s, which
these cores could not serve. The variants ran at the same time, on rotating cores.

| Variant | Commits/s, 3 seeds | Commit p99, ms |
|---|---|---|
| No admission | 461, 352, 613 | 1,360, 1,303, 946 |
| One window with the lower bound | 586, 668, 740 | 176, 231, 161 |
| `a00ff1b` | 1,016, 766, 814 | 313, 334, 258 |
| `a00ff1b` with a target of at least 3 baselines (not kept) | 964, 734, 1,095 | 309, 281, 238 |

What failed:

- Closing a silent shard and only capping its window at the running attempts: the flooded shard committed 675. The window must shrink.
- In `a00ff1b`, a delay without saturation counted from 100 ms after an onset of 250 ms, and again only once it had doubled. With replication
  links that carry about 900/s and 3,000/s offered, latency reached 8.6 s and did not recover in 4 s: permits expire, so one decrease
  is not enough, and the fast growth undid it. Decreases now repeat while the latency changes, and a raised latency selects the slow growth.

| Delay over twice the baseline, onset | Slow links: commits/s at 1,500 and 3,000/s offered | Jittery links, 2,400 transactions: refused, slowest |
|---|---|---|
| 30 ms, 100 ms | 635, 634 | 140, 1,193 ms |
| 40 ms, 50 ms | 492, 1,100 | 0, 1,626 ms |
| 60 ms, 50 ms (chosen) | 570, 692 | 0, 436 ms |

The single window committed 904/s on the slow links at 3,000/s, and 638/s at 6,000/s, so this case has become worse. These are single runs.

A burst of 40,000/s for 5 s on real processes (3,000/s around it, 12 shared cores, one run each, one after the other) committed 2,082, 736,
2,313, 4,552 and 10,187 in its seconds with `37ebe99`, and 2,068, 2,302, 4,066, 10,205 and 12,398 with the single window. Both were back
within the limits after 1 s. The cause of the slow first seconds is not known, and a comparison on a quiet machine is missing.
