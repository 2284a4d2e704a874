# Leaders on the fastest machines

**Problem.** `234b8ff6` ran the customer's profile on 90 servers for 180 s, on hosts with a floor of 18 ms. Its end-to-end p99 was 125 ms. Three of 30 leaders had 71% of the slowest commits,
and kept leading. The records have the steal of each machine, and the CPU time and run-queue wait of its threads, for every 2 s.

## What the slow leaders had in common

**Wrong guess: steal, or the wake-up delay without the time in the run queue, separates a bad host from a busy node.** Most machines lost under 0.05 cores. The slow leaders needed more CPU time for the same work,
presumably because their hosts' other guests shared their cores and caches. Their run-queue wait was the only part of the wake-up delay that showed it.

| Node, for some seconds or more | Loops, cores | Steal, cores | The probe's wait in the run queue, µs | The probe's CPU time per wake-up, µs |
|---|---|---|---|---|
| The fastest leader | 0.44 | 0.00 | 8 | 19 |
| The median leader | 0.82 | 0.00 to 0.01 | 60 | 31 |
| The leader with 20% of the slowest commits | 1.1 to 1.3 | 0.02 | 140 to 230 | 42 to 49 |
| Its faster follower | 0.21 | 0.00 | | 29 |
| The leader with 40%, before its host slowed down | 0.5 to 0.7 | 0.00 | 17 to 38 | 25 to 30 |
| The same afterward | 1.1 to 1.4 | 0.04 to 0.17 | 290 | 63 to 70 |
| The same as a follower | 0.4 to 0.5 | 0.03 | 10 | 75 to 104 |
| The median follower | 0.22 | 0.00 | | 36 |

The discount for a leader's own load made it worse: a slower machine is busier, and so got a larger discount. The group of the worst node gathered on it twice more, because it had four of the ten shards, and changed leaders for 40 s.

| Signal | Verdict |
|---|---|
| Steal; the delay without the run queue | Both miss these machines |
| The utilization of the loops | A leader's cannot be compared with a follower's |
| CPU time of the state writer per entry | 36 to 38 ms/s on these leaders, against 22 to 33. It needs writes, and was not built |
| A timed computation | It may miss slow memory and slow exits to the host. Not built |
| **CPU time per wake-up of the existing probe** | Chosen. It follows the loops' CPU time among leaders and among followers, and costs one system call per wake-up |

In nine of ten changes of role, a machine's value as a follower was 1.05 to 1.7 times that as a leader, and once 0.8 times. That favors the incumbent.
A follower also reports its peak of about 30 s, so that a platform with the opposite bias would not rotate its leaders quickly.

## The threshold

A leader leaves if its cost exceeds the lowest one by the factor max(F, K / utilization). A replay of the records assumed that a follower's cost falls by 1.25 when it leads, and a utilization in proportion to the cost.
It covers 5,340 leader-seconds. In the records, the seconds of two transfers of a whole group had a commit p99 of 48 and 72 ms, and the seconds before them 46 and 55 ms.

| K; F | Transfers of a group in 180 s | Leader-seconds with 40 µs or more | With 45 µs or more |
|---|---|---|---|
| No transfers | 0 | 546 | 210 |
| 1; 1.1 | 5 | 284 | 30 |
| 0.8; 1.25 | 8 | 274 | 30 |
| 0.8; 1.15 | 9 | 166 | 24 |
| **0.85; 1.15, chosen** | 8 | 170 | 24 |
| 0.7; 1.15 | 10 | 172 | 24 |
| 0.7; 1.05 | 17 | 136 | 22 |

The replay is a model, and no measurement of the product. The first version had K = 0.7, because loops with a real-time priority wait less for a core, which lowers their utilization.
On nine servers it moved three groups at a utilization of only 53 to 58%, with cost ratios of 1.22, 1.25 and 1.7. Each move was followed by 2 to 6 s with a commit p99 of 35 to 50 ms, and had no visible gain.
K = 0.85 would have made only the last one.

Three other rules had to change:

- The discount let a busy leader's delay fall to 0, which made each follower unhealthy. The standard of a group now has the discount of its least busy node.
- A saturated node took its share back for the whole backoff, also from a node that was twice as fast. Only a node within 1.3 times the lowest cost now keeps a group spread.
- In the simulator, the successor took the backlog of its takeover for a burst. See below.

### A fast CPU on a stalling host

On 90 servers with 65 stolen cores, `f3bd463d` made 18 transfers of a group or part of one for speed in 180 s. Five went to a machine whose mean wake-up delay was 300 to 450 µs, three of them from one with 47 to 113 µs.
CPU time excludes steal, and the margin of health had let those machines pass. Two of the three came 3 to 8 s before the run's two periods with an end-to-end p99 above 1 s, in the group that then refused the most.
**So the criterion probably caused the worst seconds of that run.** A machine now sets the standard of speed only if its delay is within 100 µs of the group's lowest. A unit test has one of those transfers; the change has not run on separate machines.

## False saturation

**Wrong guess: catching up after a stall causes most spreads.** On these hosts, 9 of 13 spreads in the later runs had a utilization of 90% over a second, mostly on machines with the long wake-up delays of a slow one.
Two had 81 and 84%, and two 35 and 45%. Two further spreads, in the first run, came from a node that had just passed on the shards of one loop: its limit fell with its share, before its mean utilization did.
The limit now follows the mean share.

A loop without idle time for 100 ms now counts only if its request rate over 250 ms is 1.5 times that over 3 s. A backlog makes up for missing requests, and so hardly raises that mean.
More expensive requests count after about half a second without idle time. A loop that has led for less than a second has no usual rate, and uses only that rule.

| Simulated, 4 seeds | Before | Ratio 1.3 | Ratio 1.5 |
|---|---|---|---|
| Seeds that spread with a leader at 75%, and client stalls of 50 to 200 ms | 3 | 2 | 0 |
| Slowest transaction of a load step to 2.2 times one node's capacity, ms | | 111 to 193 | 114 to 228 |

A growing queue cannot be the condition, because the sessions' limiters hold the backlog of a real overload.

After a restart of all nodes, with idempotency keys, 62 nodes led. That was no false saturation: a commit cost 757 instead of 350 to 430 µs, and gathered leaders reached 90%.

## Stalls on one machine

32 cores that ran nothing else, with the two builds in turn. The builds also differ in the real-time priority of the loops. No run had a failure or a violation, aborts stayed below 0.2%, and exactly three nodes led in every second.

```sh
bin/intervalkv bench reservation --nodes 9 --shards 30 --loops 1 --keys 3600000 --rate 9000 --round-trip-ms 1.5 --fault stalls \
  --sessions 120 --blocking --proxy --no-hints --warmup-seconds 20 --seconds 30 --no-compare-replicas
```

| Build | Fault | Commit p50, ms | Commit p99, ms | End-to-end p99, ms | Changes of leader | Server CPU, µs |
|---|---|---|---|---|---|---|
| `234b8ff6` | `stalls` | 12.9, 11.6, 11.7 | 26.2, 18.4, 19.7 | 59, 49, 54 | 20, 30, 30 | 611, 388, 439 |
| `e946ff54` | `stalls` | 11.8, 11.5, 11.1 | 20.6, 18.9, 18.2 | 49, 49, 46 | 20, 30, 20 | 479, 436, 402 |
| `e946ff54` | `no-stalls` | 10.5, 9.5, 9.3 | 15.1, 14.6, 14.9 | 38, 37, 36 | 0, 0, 0 | 251, 234, 232 |

Stalls raise the p99 by a factor of 1.22 to 1.36. The difference between the builds is within the older one's range. The second in which the stalls move has a p99 of 35 to 69 ms.
All nodes have the same speed here, so these runs show only that the new criterion causes no transfer. Why stalls nearly double the servers' CPU time was not traced.

Two runs on a machine that lost a third to a half of its CPU time to steal missed all latency limits:

| Run | Result |
|---|---|
| The command above with `234b8ff6`, for 45 s | Commit p99 557 ms, 9.8% failures and 105 changes of leader |
| `e946ff54` with `--nodes 3 --shards 12 --loops 2 --keys 6000000 --skew 0 --rate 15000 --round-trip-ms 10` | 1,667 commits/s with a p50 of 120 ms, and no election. The session refused 89%, also in the warm-up with about 10 transactions in flight. **It has not been repeated on a quiet machine** |

## No transfer for speed alone

On 90 servers, the first eleven transfers of a group for speed by `59f784d2` were examined; the message of the deleting commit overlooks one. The machines' busy cores before and after, as leaders of the same group, were:

| Result | Source; successor |
|---|---|
| Faster | 2.6; 1.9, 2.3; 1.2, 1.3; 0.6 and 2.2; 1.6 |
| No faster | 2.6; 2.7, 2.6; 2.8, 2.7; 2.7, 2.5; 2.6, 2.2; 2.2, 2.9; 3.0 and 1.9; 2.3 |

The last source lost a core to its host, which the health now sees. A transfer cost up to 450 sampled commits above 50 ms, where a leader without steal had 2 to 4 a second. So the criterion is deleted, with its tests.

The cost of a wake-up remains for one case: a saturated node that is 30% slower than another keeps no share, and does not keep its group spread.
**Deleting that too failed.** A replacement let another node have the next trial after a saturation. But a machine that is three times slower stays saturated with a third of the shards, and 2 of 3 seeds of `staysGatheredAfterLeavingSaturatedMachine` failed.
