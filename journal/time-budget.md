# Where the time goes at full scale

## The question

The stages of a request are known, but not what the 115 machines do meanwhile: how much of their time is computing, sending, disk and waiting, and why the slowest ones are the slowest.
One machine has neither the hosts' stalls nor the packets of 25 client machines, and [18 servers](customer-peak.md#the-fourth-question) have neither the slowest of 30 leaders nor the hottest keys.
So the customer's profile runs at full scale, while each machine records its kernel's counters and each thread's run time and run-queue time every 2 s.

## The table for `234b8ff6`

90 servers of 4 cores, 25 client machines of 8, 60 million keys, and 150,000 reservations a second for 180 s from 2,000 blocking sessions with plain reads and proxies. No violation.

**The limit** is the probe of the design documents on the same machines. It sends and syncs a reservation's messages, with 30 leaders, a client pass of 4 ms and rounds of 2 ms, and has no keys, so no contention.
Its four samples had a commit median of 8.5 ms each, and a p99 of 18.0 and 17.8 ms before the runs and 59.0 and 16.8 ms after them. The table has their medians. About 3 ms of its 8.5 are its own batching, which
these machines need, because a packet costs them about 70 µs of CPU.

| Request, ms | Median | p90 | p99 | p99.9 | Limit: median, p99 | Times the limit |
|---|---|---|---|---|---|---|
| Commit | 16.8 | 24.8 | 49.4 | 90 | 8.5, 17.9 | 2.0, 2.8 |
| End to end | 35.3 | 54.0 | 124.9 | 1,384 | 17.2, 34.9 | 2.1, 3.6 |

| Stage, mean ms | Typical commit | Slowest 1% of commits | Typical request, end to end | Slowest 1%, end to end |
|---|---|---|---|---|
| Waiting to share a packet: proxy and reply | 4.5 | 10.1 | 9.4 | 24.8 |
| Waiting for the replication round | 1.5 | 7.2 | 3.0 | 11.0 |
| Sending: session to proxy to leader, and back | 4.9 | 16.7 | 10.1 | 32.7 |
| Replication: a round trip and a sync | 4.5 | **23.0** | 9.2 | 36.3 |
| Waiting for the leader's thread | 1.4 | 6.0 | 2.9 | 21.8 |
| Waiting for another transaction's key | 0.0 | 0.9 | 0.2 | **432.3** |
| Searching for a leader | 0.0 | 2.8 | 0.0 | 10.5 |
| The rest: session, application, backoff | 0.0 | 0.1 | 0.4 | 9.9 |
| Total | 16.8 | 66.8 | 35.2 | 579.3 |

| Phase | Half of the machines | 90% | The last | Why the last |
|---|---|---|---|---|
| A server listens, s after its start | 15.0 | 16.9 | 21.3 | The JVM and its warm-up are CPU work; not traced further. `init` waits for the last, and all shards have a quorum at 22.0 s |
| A client machine has loaded 2.2 of its 2.4 million keys, s | 7.7 | 8.0 | 8.8 | Not traced. The whole load took 11.0 s |
| A client machine's commit p99, ms | 48.9 | 51.5 | 54.0 | No tail: all wait for the same leaders |
| A leader's loops, cores for the same work | 0.81 | 0.95 | 1.12 | A slower CPU, with under 0.06 cores of steal |

The next rows are means over the 90% of each role with the most idle time. The leaders are the 30 servers with the most packets.

| Share of the machine's CPU time | Leaders | Followers | Client machines |
|---|---|---|---|
| Computing, in the product's threads with their system calls | 28% | 8% | 23% |
| Sending: the tunnel's two processes, and kernel threads | 22% | 5% | 13% |
| Idle with disk I/O outstanding | 3% | 2% | 0% |
| Withheld by the host | 0.2% | 0.1% | 0.3% |
| Idle: waiting for the next pass, round or reply | 46% | 85% | 67% |
| *Runnable but waiting for a core:* the product's threads; the tunnel's and the kernel's, in cores | 0.27; 0.93 | 0.01; 0.05 | 0.15; 0.37 |
| Packets a second; MB/s | 13,000; 45 | 1,200; 9 | 13,500; 33 |
| Disk: busy; syncs a second; MB/s written | 23%; 500; 13 | 10%; 506; 14 | 0 |

Thread times and the kernel's ticks are separate counters, so a column adds up only to within 4%.

### Why the last ones were last

- **The typical request waits for coordination,** and not for work: over a third of it for batches, and the rest for four hops through tunnels, whose threads wait for a core although 1.8 cores are idle.
- **The slowest commits waited for a slow machine.** Three of 90 nodes had 71% of them. Node 37 had 40%: its state writer needs 55 ms a second for work that takes 22 to 38 elsewhere.
  It saturated, spread its shards, and got some back three times within 35 s. A minute without any change of leader had a p99 of 31.7 and 76 ms.
- **The slowest requests waited for others.** The hottest key is offered about 70 writes a second, and committed 29: one for each whole transaction of 35 ms.

So the work is: lead from the faster machine and stay there, shorten the cycle of a contended key, and take the request's threads out of the run queues.

## The other runs on those machines

One run each, in this order, without a violation. *Profile* is the customer's; the others have 25 asynchronous sessions and reads for update. Faults began at the stated seconds, and a stall lasted 15 s.

| Run | Commit p50 / p99, ms | End-to-end p99, ms | Aborts | Failures | Longest failover, ms |
|---|---|---|---|---|---|
| Profile, 90 s | 16.8 / 42.8 | 96.8 | 0.51% | 0.001% | 51 |
| Profile, 180 s: the table above | 16.8 / 49.4 | **124.9** | 0.54% | 0.001% | 98 |
| Profile, 60 s, 1,000 client deaths; the oldest vote was decided after 627 ms | 16.3 / 31.7 | 76.3 | 0.41% | 0.0001% | 14 |
| 180 s | 15.2 / **50.2** | **115.7** | 0.05% | 0.0005% | 82 |
| 10 keys, 60 s; a follower is paused at 0, has 20 IOPS at 20, and 100 ms of delay at 40 | 19.1 / **62.0** | **1,204** | 0.25% | 0.012% | 82 |
| 10 keys, 120 s; a leader is paused at 5, cut off at 35, killed at 65, and delayed by 100 ms at 94 | 19.8 / **86.0** | **631** | 0.40% | 0.022% | **217** |
| Profile, 60 s; a zone is killed at 26 and started at 56, so its return is not in the run | 18.0 / **65.0** | **266** | 0.71% | 0.003% | 130 |
| Profile, TLS, idempotency keys, client deaths, a paused follower and a killed leader; 60 s | 46.1 / **326** | **10,027** | **13.9%** | **15.9%** | **13,314** |

- With 10 keys, the busiest leaders use about 88% of their machines, and the p99 passes 50 ms also between the faults. One client machine had a commit p99 of 385 ms in the run with followers, with a generator delay of 32 ms; the others had at most 57.
- **The last load began 30 s after all nodes were restarted for TLS, and had collapsed before its first fault.** Nodes without a majority skip their warm-up. One machine lost 1.2 cores to its host, and its shards committed nothing for 13 s.
  Up to 74 nodes led, so a proxy's pass took twice as long, and the failures fell only slowly: from 50,000 a second at 10 s to 900 at 60 s. It shows a cold start at the full rate, and says little about those conditions on warm nodes.
- The planned comparison of scheduling policies was dropped for these runs. `real-time-threads.md` has it for one machine.

## Nine servers with the changes

Question before the next full-scale run: do real-time threads, which preempt the tunnel's, and the choice of leaders by speed gain or lose on separate machines? One machine has no tunnels, and all its nodes have one speed.

Alternating runs of 30 s at 15,000/s with the profile, each on a new cluster on the same quiet machines. `0bec3377` has those changes, and a handover of undecided values that was [removed](contended-handover.md) later.

| Build | Commit p50, ms | Commit p99, ms | End-to-end p99, ms | Server CPU, µs |
|---|---|---|---|---|
| `234b8ff6` | 11.8, 11.4, 11.7 | 29.7, 22.0, 23.9 | 71, 48, 57 | 355, 304, 290 |
| `0bec3377` | 11.3, 11.6, 11.4 | 30.5, 22.8, 25.3 | 65, 52, 54 | 287, 337, 289 |
| The same with TLS, idempotency keys and 500 client deaths | 13.0 | **71.7** | **189** | 404 |

**Neither a gain nor a loss.** Three groups moved for speed at a utilization of 53 to 56%, so that threshold was raised. The last run missed the limits mainly in 4 s with two transfers and a killed client process.
An idempotency key adds a third round trip: the end-to-end median was 38 instead of 23 ms.

## The second table

Question for 115 machines: with real-time threads, leaders chosen by speed, and no spreading for a catch-up, does the profile keep both latency limits for 180 s? Nine servers have no tail of 30 leaders.

One run of `f3bd463d`, without a violation. **These hosts were far busier:** they withheld 63 to 75 cores during the probe, instead of 2 to 4. The probe's commit p99 was 59.5 and 41.2 ms before, and 64.8 and 51.8 ms after.
So the two tables compare hosts more than builds. 149,917 requests a second committed, with 2.6% aborts and 0.065% failures.

| Request, ms | Median | p90 | p99 | p99.9 | Limit: median, p99 | Times the limit |
|---|---|---|---|---|---|---|
| Commit | 32.4 | 70 | 182 | 403 | 15.0, 55.7 | 2.2, 3.3 |
| End to end | 70.7 | 185 | 1,499 | 5,669 | 30.6, 105.8 | 2.3, 14 |

| Stage, mean ms | Typical commit | Slowest 1% of commits | Typical request, end to end | Slowest 1%, end to end |
|---|---|---|---|---|
| Waiting to share a packet | 6.5 | 17.9 | 13.1 | 44 |
| Waiting for the replication round | 1.4 | 11.2 | 3.0 | 13 |
| Sending | 11.6 | 48.3 | 24.5 | 90 |
| Replication | 11.3 | **80.0** | 23.4 | 93 |
| Waiting for the leader's thread | 1.4 | 47.1 | 2.9 | 87 |
| Waiting for another transaction's key | 0.1 | 5.3 | 2.1 | **1,415** |
| Searching for a leader | 0.0 | **79.2** | 0.3 | 229 |
| The rest, mostly admission in an overload | 0.1 | 0.0 | 1.4 | **1,196** |
| Total | 32.4 | 289.0 | 70.7 | 3,167 |

| Phase | Half of the machines | 90% | The last |
|---|---|---|---|
| A server listens, s | 15.5 | 20.3 | 27.7 |
| A client machine has loaded 2.2 of its 2.4 million keys, s | 10.0 | 11.5 | 13.0 |
| A client machine's commit p99, ms | 179 | 201 | 212 |
| A leader's loops, cores | 0.88 | 1.02 | 1.07 |
| Cores that a leader lost to its host | 0.29 | 0.64 | 1.28 |

| Share of the machine's CPU time | Leaders | Followers | Client machines |
|---|---|---|---|
| Computing: all busy time that is not sending | 24% | 13% | 26% |
| Sending | 20% | 10% | 12% |
| Idle with disk I/O outstanding | 2% | 4% | 0% |
| Withheld by the host | 9% | 12% | 14% |
| Idle | 43% | 62% | 46% |
| *Runnable but waiting for a core:* the product's threads; the tunnel's and the kernel's, in cores | 0.14; 3.0 | 0.05; 0.69 | 0.87; 1.65 |

**The last ones were last because of their hosts, and of leaders that moved to them.** Five nodes had 59% of the slowest commits, and each lost 0.5 to 1.1 cores. In 13 of the 30 groups, even the best machine lost 0.23 cores or more.
Leaders changed 669 times: 328 transfers were for health, 137 for speed and 56 for saturation. The end-to-end p99 exceeded 1 s in two periods of 14 and 25 s. Most refusals named an overloaded replication or loop of nodes 3, 5, 7 and 74.
Both periods followed a transfer for speed to a stalling host, a [fault of the new rule](machine-speed.md#a-fast-cpu-on-a-stalling-host).

## What stands in the way

| Obstacle | Measurement |
|---|---|
| A commit waits for the slowest of about seven leaders, and each for its host | The p99 is 32 to 49 ms where the probe has 18. With 65 stolen cores, the probe alone misses the limit |
| The median is twice the probe's on all hosts | 16.8 against 8.5, and 32.4 against 15.0 ms. By arithmetic, a pass of 6 instead of 4 ms and the leader's polling add about 2.5 ms, and the rest is in the hops; [shorter passes were slower](customer-peak.md#the-third-question) |
| Real-time threads may only move the wait | The loops' wait fell from 0.16 to 0.05 cores, while the tunnel's rose from 0.6 to 2.3. Steal counts as waiting too, so this run cannot separate the two. A real network interface has no such threads |
| A transfer to a cold node costs its own tail | The search for a leader is 27% of the slowest commits on busy hosts, and 4% on quiet ones |
| One key commits once per whole transaction | 29 a second on quiet hosts, and 13 on busy ones, against 70 offered. The one design that shortened it [broke real-time order](contended-handover.md) as first built |

## The third table

Question for 115 machines: where is the time of the slowest 1% on the code with the correctness fixes of 0.4.0, also in the 20 s after each fault? And what do real-time threads and the choice of leaders by speed gain, each by itself?
A patched build switches those two by the wall clock, and logs the stages of sampled transactions with their time and node. Nine servers rehearse the commands first; they have neither the slowest of 30 leaders nor its packets.

Question for 9 servers and 12 small client machines: where does the first quarter of a second of a successor go? It needs the 2,000 sessions and the packets of a leader at full scale, but only three groups. A switch moves the leaders every 5 s.

## The fourth table

Questions for 115 machines: do the fixes for catch-ups, false overloads and needless elections keep the limits through each fault and its end? What does leaving a host by its steal gain, if half of the groups use it at a time?
And what breaks first at twice the rate, with twice the sessions, at a skew of 0.99, on cold nodes, and when a zone returns? Only the full scale has the hottest keys and the slowest hosts.

## The fifth table

Question for 115 machines: what does the last build reach for 180 s, with its limit on collections? And do the faults cost anything with the 25 asynchronous sessions of the first table? Their runs with blocking sessions were saturated without a fault.
