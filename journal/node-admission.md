# Admission in the nodes

This replaces the sessions' detectors and windows of [overload.md](overload.md), and the window of bytes of [large-values.md](large-values.md).

## Problem

Each session throttled itself by its own latencies, to no less than 4 attempts per endpoint. In the simulator, a burst of 3 times the peak
from 200 sessions committed 40, 17, 0, 1 and 2 transactions in its seconds, and nothing afterward. One session committed 1,900/s.

## Decisions

- **A random priority and a threshold in each reply,** as in DAGOR, so that all shards refuse the same transactions.
- **Priorities fall with the session's rate,** so a threshold is a rate per session, and waiting transactions do not raise the load. Averaging that rate
  over 100 ms made the controller oscillate: 6,395 to 8,091 commits/s on faster simulated nodes, against 8,003 to 9,396 with 30 ms.
- **The integral term uses the logarithm of the delay.** With the linear error, the threshold overshot and fell slowly: 699 commits in the
  first second of a burst, against 1,444.
- **Throttling starts after two samples above 8 ms or one above 12,** and at twice that in a session. The figures below are from one sample above 5 ms, with which 70,000/s on 32 cores
  had an end-to-end p99 of 444 ms although a fifth of the servers' cores was idle.
- **A new leader inherits the threshold in each session.** Deleting that rule was a wrong guess: one flooded shard then committed 449 to 4,186 over 6 seeds,
  and 3,895 to 4,186 with it. Requiring two samples in all cases still collapsed in one seed.
- **The log's target is 48 ms, and Little's law counts up to 4 times the measured delay.** With 60 ms and twice, 3 of 6 seeds with slow links still refused
  transactions in the third second after the burst. Now none does, but two have latencies of 106 and 154 ms, above the limit of `OverloadTest`.
- **Prepares are never refused by priority.** A safe refusal is a logged rejection, which costs as much as a vote.
- **A full queue refuses one request, not its transaction.** Restarting the transaction was tried: a read that fills a queue by itself then never
  completed, which the simulator's seeds with small bounds showed.
- **Large commits reserve first.** A rate cannot control 3 transactions per second, and a refused prepare has already cost its transfer.

Deleted together, and not measured one by one: the congestion detectors with their baselines, the windows and their permits, the silence rule, the saturation
flag, the newest-first queue, the window of bytes and the prediction of value sizes. The tests of `OverloadTest` and `LargeValueFloodTest` keep their limits.

## Each rule, disabled

Simulated, seeds 1 and 2, with the set-up of `OverloadTest`.

| Rule | Scenario | With | Without |
|---|---|---|---|
| Threshold of the session's loop | That loop is the bottleneck | Recovers at once | Fails 800 of 800 in the next second |
| Threshold of the log | Slow links: transactions neither committed nor refused | 0, 0 | 8,553, 11,339 |
| Raising the unloaded latency | Disks step to 80 ms: refused of 3,200 | 948, 398 | 2,344, 2,130 |
| Refusal by the node | 100 sessions: commits in the first second; in all five | 1,158, 1,260; 7,832, 7,852 | 844, 846; 7,979, 7,814 |
| Its margin | One session: commits in 5 s | 8,542, 8,454 | 8,205, 8,194 |
| Reservations | 200 sessions, 12 values of 33 KB: commits; rejections by recovery | 333, 593; 2, 3 | 277, 299; 288, 100 |
| Reserving below 256 KiB after a reported backlog | 6 such values: the same | 904, 1,013; 155, 88 | 828, 762; 640, 852 |

The node's refusal gains nothing over a whole burst, where the simulator charges a refused frame in full. It stays for sessions whose threshold is stale.
The comparison for aging was dominated by elections. The retry budget, the slices and the rate limit of large values were not disabled again.

## Costs

- One session's burst commits 1,700/s instead of 1,900, because shorter queues mean smaller batches.
- With slow links, leaderships move 13 to 16 times.
- 2,000 writes without reads that start at one instant stall the simulated loops before any reply reports a threshold. Some runs then had
  over 10 elections and a third of the goodput or less.

## Real processes

An 8-core virtual machine, 3 nodes, single runs. "Before" is `b3cc265`.

| Load | Before | After |
|---|---|---|
| 800 sessions, 12 values of 33 KB, 16 s: committed, unknown | 445, 436 | 1,219, 207; with separate cores for the client 2,016, 25 |
| The same from one session with 800 threads | | 3,879, none unknown or refused |
| 16 MB transactions from 64 sessions; from 64 threads of one | | 95; 109, none unknown |
| 54,000/s from 8 sessions on 2 cores, which cannot even refuse that rate: commits/s | 1,608 | 1,980 |
| 30,000/s from 4 sessions on 5 cores, nodes on 3: commits by second | | 3,007, 11,968, 17,125, 23,853, 26,921; no election, within the limits at once |
| 7,500/s from 100 sessions, likewise | | 2,958, 3,327, 5,936, 7,548, 5,986; 4 elections or transfers, within the limits after 1 s |

With `50d687a8`, which also searches less for leaders, the 800 sessions with separate cores had 2,711 commits, 2 unknown outcomes and about 12 elections or transfers.
The burst from 4 sessions, on another machine, committed 8,826/s with 14 of them, and recovered in 1 s. Whether the later throttling caused those is not known.

The cause of the slow first seconds was not traced. A load of 10 GB into one node was refused after waits of 7.5 s, presumably for write stalls of RocksDB.

## Faults found by a second reading

`664df06` fixes three. Transactions that the application never ended counted as a growing backlog, so an admitted attempt now counts for 500 ms. The wait of an earlier
read counted against a large commit's reservation, so an idle cluster refused it. And a fast-growing backlog reached 2,876 instead of at most 2,448.

Open: a refused `Reserve` is repeated without a backoff. On `8cb1ac7`, before the last three changes, 800 blocking sessions whose burst saturated their own machine collapsed to 7,457 commits/s, and did not recover
within 7 s. The slow-links and short-timeout cases of `OverloadTest` pass on their seeds, but failed on up to half of the others that were tried.

## A stalled leader's threshold

A leader with repeated stalls of 50 ms raised its threshold in one sample, and sessions applied it to the idle successor. Transactions after the failover then
took over 500 ms. Simulated, with 16 and 8 seeds:

| Variant | Slowest transaction after the failover, ms | Commits of one flooded shard |
|---|---|---|
| Before | 515 to 704 | 3,468 to 4,158 |
| Inherit only a threshold that has lasted 125 ms | 22 to 32, and once 638 | 19 and 61 in two seeds |
| The same with 250 ms | 22 to 32 | 19 to 225 in three seeds |
| **Ignore a period in which the loop did not run for 40 ms** | 24 to 35 | As before |

Shorter stalls still raise the threshold.

## Saturation as the only signal

On 90 servers with stalling hosts, the release refused 8% of 150,000/s while its servers were half idle (a figure of the design documents). One loop iteration above 12 ms
raised a threshold to the lowest admitted priority, and only stalls above 40 ms were ignored. The level needs about 600 ms to return to 0, so on a host that stalls every
100 ms it never did. The log's threshold had the same flaw for a step of the latency.

`SaturationDetector` now decides when throttling starts, in nodes, proxies and sessions. The controllers are unchanged once it has.

- **A loop** is saturated if its delay exceeds the time for which its thread did not run since the queue was last short. That is the delay that the queue would have had without stalls.
- **A session** has no CPU clock, because its loop moves between threads. Its first long delay counts as a stall, and a longer one after it as saturation. See [session-limiter.md](session-limiter.md).
- **The log** is saturated if the delay of answered prepares keeps rising after its first 96 ms. A log that answers nothing is stalled.
- **A standing queue** of a loop counts after 500 ms whatever its cause, which covers a fixed concurrency and a machine without idle cores.

`StalledHostsTest`, simulated, seeds 1 to 4:

| Scenario | Before | After |
|---|---|---|
| All hosts stall a fifth of the time, for 2 to 50 ms: reads that nodes refused | 15, 62, 64, 217 | 0, and no threshold |
| Syncs step to 60 ms: committed of 1,500 | 776, 1,208, 1,368, 1,472 | All |
| The round trip steps to 80 ms: the same | 714, 811, 841, 1,500 | All |

What failed:

- Counting a node's first long iteration as a step, like a session's. One flooded shard then committed 15 to 65 transactions instead of over 1,600: its leader missed heartbeats before
  it throttled, and each successor got the whole backlog. With the CPU clock alone, 1 of 8 seeds still collapsed. So a session now sends no new transaction to a leader that has a threshold and is silent.
- Starting at 12 or 16 ms of unexplained delay instead of 24. That passed `OverloadTest`, but the burst after the stall of *another* machine started throttling in 4 and 2 of 4 seeds.
  With gathered leaders and longer rounds, even 40 ms did so in 1 of 4. So the limit stays at 24 ms, and a recent stall of the loop itself excuses a burst of its length.
- Adding the iteration time to the wait in the request queue, which counted one wait twice. The higher one counts now.
- Any growth of the log's delay after its step. Waits repeat the round trip, so the delay must now double.
- Learning a slow link from a latency that stays within 25% while throttling. It varies by whole round trips, so that rarely held. Prepares that arrive behind fewer than 8 others now show it directly.
  Using their latency also when it is low delayed the reaction to saturated links, and one seed lost half its goodput.

## A saturated session that never throttled

After a first delay of any length had become a stall, `OverloadTest.keepsGoodputIfTheLoopOfTheSessionIsTheBottleneck` committed nothing in one seed. The session's iterations
took 21, 62, 154 and 254 ms, but a sample of 1 to 4 ms directly after each ended the backlog, so each counted as a new stall. A session now ignores such brief samples.

## The proven rate

A CPU clock shows only a loop's own stalls, and not on every host. The burst after a stall of the clients, of the network or of another leader looked like an overload.
But such a burst follows a gap of the same size. So each controller compares the mean request rate of the last 400 ms with the highest one that its resource has recently served without a backlog,
and holds its target only while the load exceeds that by an eighth. Otherwise it tolerates three times the delay, and starts only if such a queue stands for 500 ms.

**Wrong guess: a standing queue disproves the rate.** The first version then reset it, and learned none while it had a threshold. A leader that had taken over had no proven rate either. Both kept the strict
target for as long as they throttled. On 90 servers with one zone down, 2 to 4% of the transactions were refused for 30 s, and this is the suspected cause: the run did not record the causes, and
three simulated nodes with one down and stalls of up to 120 ms did not throttle at all. The rate is now learned whenever the delay is at its target. **That change is not measured on those servers.**

A period with fewer than 8 requests had counted as starved, which lowers the threshold. With saturated links at 900 transactions a second, the log's delay then stayed at 300 ms, and 1 of 20 seeds recovered late. Now none does.

`bench reservation --nodes 9 --shards 30 --fault stalls --round-trip-ms 1.5 --blocking --proxy --no-hints --rate 9000 --sessions 120`, one run of 30 s on 32 quiet cores with `ce4a4646`: no refusal, commit p99 18 ms, end-to-end p99 45 ms.
