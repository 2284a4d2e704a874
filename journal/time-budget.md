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

## What stood in the way after the second table

| Obstacle | Measurement |
|---|---|
| A commit waits for the slowest of about seven leaders, and each for its host | The p99 is 32 to 49 ms where the probe has 18. With 65 stolen cores, the probe alone misses the limit |
| The median is twice the probe's on all hosts | 16.8 against 8.5, and 32.4 against 15.0 ms. By arithmetic, a pass of 6 instead of 4 ms and the leader's polling add about 2.5 ms, and the rest is in the hops; [shorter passes were slower](customer-peak.md#the-third-question) |
| Real-time threads may only move the wait | The loops' wait fell from 0.16 to 0.05 cores, while the tunnel's rose from 0.6 to 2.3. Steal counts as waiting too, so this run cannot separate the two. A real network interface has no such threads |
| A transfer to a cold node costs its own tail | The search for a leader is 27% of the slowest commits on busy hosts, and 4% on quiet ones |
| One key commits once per whole transaction | 29 a second on quiet hosts, and 13 on busy ones, against 70 offered. The one design that shortened it [broke real-time order](contended-handover.md) as first built |

## The runs of 0.4.0

All have 90 servers, 25 client machines and the customer's profile, unless stated. A patch logs the stages of the sampled transactions with their time and node, and some builds have switches that follow the wall clock.
Each machine records its counters every second. No finished run had a violation. **No cluster had quiet hosts,** so the runs compare hosts more than builds, and each gain below comes from switches within one run.

| Cluster | Question, written before its start |
|---|---|
| 9 servers | None: it rehearsed the commands. Its switch reached only the proxies, so its comparison is void |
| A | Where is the time of the slowest 1%, also in the 20 s after each fault? What do real-time threads and the choice of leaders by speed gain? |
| 9 servers, 12 clients | Where does the first quarter of a second of a successor go? It needs 2,000 sessions, but only three groups |
| B | What does leaving a host by its steal gain? Do the fixes keep the limits through each fault, and what breaks first under more load? It was already overloaded by its hosts, and was given back after the first |
| C | The other questions of B. Then: what do the collections of late votes cost? |
| D | What does the last build reach? Do the faults cost anything with asynchronous sessions? |

| Run | Build | Probe's p99 before; after, ms | Cores withheld from the probe | Commit p50 / p99, ms | End-to-end p99, ms | Aborts | Failures |
|---|---|---|---|---|---|---|---|
| A, 190 s, partly without real-time threads | `59f784d2` | 23, 19; 27, 26 | 23 to 35 | 19 / **73** | **231** | 0.8% | 0.006% |
| A, 10 keys, faults of followers | The same | The same | | 20 to 35 / **55 to 406** in its periods | Up to **13,000** | | A client process [failed](bugs/watchdog-blamed-the-application.md) after 126 s |
| B, 180 s | `7a8ebed4` | 42, 38; not run | 41 to 47 | 35 / **602** | **3,801** | **5.9%** | **0.28%** |
| C, 30 s | `46197901` | 25, 32; 63, 41 | 33 to 65 | 21 / **73** | **199** | 0.9% | 0.007% |
| C, 10 keys, six faults, 200 s | The same | The same | | 45 / **553** | **5,800** | **8.3%** | **1.0%** |
| **D, 180 s** | `2cc0b845` | 19, 58; 66, 61 | 24 to 45 | 19 / **80** | **224** | 0.9% | 0.006% |
| D, 25 asynchronous sessions with hints, 10 keys, six faults, 225 s | The same | 66, 61; 44, 46 | 35 to 45 | 25 / **99** | **614** | 0.4% | 0.04% |

## The third and the last table

The limit is the median of the probe's four samples. D's commit p99 is 1.35 times its floor, but that floor is uncertain: its samples differ by a factor of three.

| Request, ms | Median | p90 | p99 | p99.9 | Limit: median, p99 | Times the limit |
|---|---|---|---|---|---|---|
| Commit, A | 18.7 | 31.0 | 73 | 174 | 8.9, 24.5 | 2.1, 3.0 |
| Commit, D | 19.2 | 30.7 | 80 | 152 | 10.7, 59.3 | 1.8, 1.35 |
| End to end, A | 38.7 | 70.1 | 231 | 2,081 | 18.3, 48.1 | 2.1, 4.8 |
| End to end, D | 39.9 | 70.1 | 224 | 2,310 | 21.3, 117 | 1.9, 1.9 |

| Stage, mean ms: A; D | Typical commit | Slowest 1% of commits | Slowest 1%, end to end |
|---|---|---|---|
| Waiting to share a packet | 4.7; 4.8 | 18.1; 20.0 | 37; 40 |
| Waiting for the replication round | 1.2; 1.1 | 4.4; 3.4 | 7; 6 |
| Between the session and its proxy | 0.9; 0.8 | 12.6; **19.6** | 19; 28 |
| Between the proxy and the leader | 5.3; 5.4 | **35.9; 42.1** | 59; 68 |
| Replication | 5.1; 5.4 | **21.8**; 14.9 | 35; 31 |
| Waiting for the leader's thread | 1.4; 1.4 | 7.6; 5.2 | 23; 27 |
| Waiting for another transaction's key | 0; 0 | 0.8; 0.2 | **576; 626** |
| Searching for a leader, and its change | 0; 0 | 10.9; 5.1 | 40; 24 |
| Admission | 0; 0 | 0; 0 | 93; 19 |

| Phase: A; D | Half of the machines | 90% | The last |
|---|---|---|---|
| A server listens, s | 15.0; 14.4 | 17.0; 16.6 | 19.9; 20.8 |
| A client machine's commit p99, ms | 57; 54 | 103; 69 | 164; 167 |
| Cores that a client machine lost to its host | 0.45; 0.51 | 2.1; 1.1 | 2.3; 3.8 |
| A leader's loops in one second, cores | 0.80; 0.87 | 0.94; 1.09 | 1.45; 1.61 |
| Cores that a leader lost in one second | 0.07; 0.07 | 0.40; 0.26 | 1.58; 1.15 |

The next rows are means over the 90% of each role's seconds with the most idle time.

| Share of the machine's CPU time: A; D | Leaders | Followers | Client machines |
|---|---|---|---|
| Computing | 25; 27% | 10; 10% | 25; 25% |
| Sending | 20; 19% | 6; 6% | 12; 12% |
| Idle with disk I/O outstanding | 2; 2% | 3; 3% | 0 |
| Withheld by the host | 3; 2% | 3; 3% | 5; 5% |
| Idle | 50; 48% | 79; 78% | 60; 60% |
| *Runnable but waiting for a core:* the product's threads; the tunnel's and the kernel's, in cores, in D | 0.09; 1.82 | 0.01; 0.15 | 0.32; 0.73 |
| Packets a second | 13,500; 12,400 | 1,300; 1,400 | 13,100; 13,200 |

**The last ones were last because of their hosts.** In A, 2.8% of the commits took over 50 ms. Seconds in which a leader lost half a core or more had 40% of them, and three client machines that lost over two cores had a p99 above 100 ms.
A leader left such a host only after 1 to 3 s. In D, the leaders' part is smaller and the clients' part larger.

### The faults and their ends

The last run of D. Followers stalled for 15 s, and leaders for 10 s; a leader's period includes the 20 s after that. The last column counts the commits above 50 ms whose last vote came from the faulty node's group, among all commits. An even share is a thirtieth of the column before it.

| Period | Commit p50 / p99, ms | End-to-end p99, ms | Above 50 ms, % | From that group, % |
|---|---|---|---|---|
| 20 s without a fault | 23 / **73** | 226 | 4.3 | |
| A follower is paused; the next 20 s | 25 / 77; 20 / 65 | 238; 176 | 9.0; 3.7 | 0.82; **1.16** |
| A follower has 20 IOPS; the next 20 s | 23 / 75; 24 / 61 | 206; 162 | 6.4; 3.0 | 0.08; 0.01 |
| A follower's link adds 100 ms; the next 20 s | 24 / 63; 24 / 64 | 189; 175 | 2.9; 4.3 | 0.37; 0.05 |
| A leader is paused | 25 / 96 | 473 | 8.0 | **2.8** |
| A leader's link adds 100 ms | 23 / 81 | 313 | 6.7 | 0.17 |
| A leader is killed, and started after 1 s | 32 / 147 | 1,260 | 18.5 | **8.7** |

The limits are missed without any fault. A follower's fault does not raise the p99 of the cluster, but the group of the paused one had a third of the slow commits after its return, which was not traced.
The killed leader's group went to two machines that each lost half a core. The longest failover took 200 ms, against an aim of 150. A cut-off leader was not run.

## The gain of each change

| Change | Method | Result | Verdict |
|---|---|---|---|
| Real-time threads | A: ten pairs of 5 s | With them, the median was lower in 10 pairs, 18.4 against 19.6 ms. The p99 was 65 against 73, and lower in 6 pairs. The tunnel's threads waited 1.8 instead of 1.1 cores | Kept |
| Transfers to a faster machine | A: each of the first 11 transfers | The successor needed clearly less CPU time in 4, whose sources had few slow commits anyway. Most transfers made 2,000 to 14,000 commits slow | [Deleted](machine-speed.md#no-transfer-for-speed-alone) |
| CPU steal in a node's health | B: half of the groups at a time, exchanged every 45 s; 29 groups | Seconds in which a leader lost 0.8 cores: 21 against 75. Sampled commits that a group delayed by 30 ms: 20,600 against 44,200, of which one group had 15,800. Elections: 1 against 14. Saturations: 1 against 6. Transfers for health: 27 against 24 | Added |
| At most 5 collections of late votes per shard and second | C: seven triples of 6 s; no limit, the limit, no collections | A leader's packets: 15,700, 12,600 and 11,000 a second. Its busy cores: 2.03, 1.89 and 1.76. With the limit, the commit p99 was lower in 7 of 7 triples, and the median in 5. The order of the variants was fixed | Added. Deleting the collections may be better: it had the lowest median in 3 triples and the fewest aborts, but a lower p99 in only 4 of 7 |
| [Paced catch-ups](catch-up.md), [admission](admission-signals.md), elections | One machine and the simulator | In their own entries | Not separated at full scale |

**Why the sleeping probe missed the steal.** It reported a mean delay of 0.3 ms on hosts that withheld 1.5 of 4 cores. Presumably a host runs a sleeping CPU at once, and preempts the busy ones.
`SchedulingSampler` now also averages the steal of `/proc/stat` over 0.4 s. The earlier verdict, that [steal misses the slow machines](machine-speed.md), came from hosts without any.

**Wrong guess: a transfer is slow because 2,000 sessions connect to the successor.** In A, most transfers made about 4,800 commits slow. On nine servers with leaders moving every 5 s, most transfers to a quiet host made under 300 slow.
Those sessions had connected before, so this does not exclude the guess. But the costly transfers of A had a stalling source, a load near saturation, or no real-time threads, and two others were cheap.

**How the collections were found.** In C, saturated leaders handled 20,000 to 25,000 packets a second. At a skew of 0.99, the kernel's counters of each socket showed that half of 18,000 went between servers.
One node had counted 64,000 collections, of which 25,000 gave a decision, and 10,000 resolutions.

## CPU per commit on one machine

```sh
bin/intervalkv bench reservation --nodes 3 --shards 15 --keys 4000000 --server-cpus 0-15 --client-cpus 16-31 --rate 30000 \
  --sessions 400 --blocking --proxy --no-hints --warmup-seconds 24 --seconds 45
```

Each pair of rows alternated on a machine of its own, without a violation. The third pair had failures of 7 to 12% in the four runs whose virtual CPUs waited over 250 s for their host.
In the last pair, they waited 167, 1 and 74 s for `a048fa77`, whose third run failed 3%, and 5, 1 and 87 s for `f14578ce`. So only its second runs are comparable, with 8% more server CPU.

| Build | Server, µs | Client, µs | Commit p99, ms | End-to-end p99, ms |
|---|---|---|---|---|
| `a048fa77` | 167, 140, 156 | 217, 205, 212 | 17.8, 16.2, 16.3 | 60, 52, 54 |
| `67339a0a` | **177, 178, 191** | 202, 204, 221 | 15.7, 16.0, 17.3 | 48, 50, 55 |
| `59f784d2` | 194, 189, 190 | 215, 215, 212 | 18.3, 17.2, 17.2 | 57, 53, 54 |
| `67339a0a` | 190, 181, 190 | 218, 211, 218 | 17.5, 16.2, 17.4 | 55, 50, 55 |
| `a048fa77` | 180, 208, 245 | 228, 267, 290 | 19, 203, 204 | 61, 2,359, 3,064 |
| `50110813` | 192, 247, 244 | 220, 295, 295 | 18, 475, 504 | 55, 5,603, 7,864 |
| `a048fa77` | 194, 160, 197 | 239, 216, 252 | 45, 16.8, 152 | 141, 57, 1,335 |
| `f14578ce` | 193, 173, 229 | 220, 206, 240 | 17.9, 16.0, 30 | 58, 48, 96 |

**A commit costs the servers 14% more than in 0.3.0,** by the medians. All of that precedes `59f784d2`, and was not traced to a change. In the four disturbed runs, the newer build also had about twice the p99.

## What breaks first

One run each on C, whose probe had a p99 of 38 to 63 ms, before the limit on collections.

| Load | Result | The first thing that breaks |
|---|---|---|
| 10 keys | See above. 2,215 changes of leader | Loops on slow hosts pass 90%, and their groups spread. Client machines then handle 16,000 instead of 13,000 packets a second, and the slowest ones collapse |
| 300,000/s for 12 s | 204,000 to 216,000 commits/s, and 318 unknown outcomes in the run. The end-to-end p99 was above 2 s for the 8 s until the next fault | The sessions refuse most of the excess, and the leaders spread |
| 4,000 sessions, 16 s | 25 / 86 ms, 246 ms end to end, 0.014% failures | Nothing |
| A skew of 0.99, 12 s | 84,000 commits/s, 62% aborts, 40% failures. Requests that avoid overloaded keys: p99 9 s, 2% failures | The hottest keys refuse their writers, as they must. But the other requests wait too, and a client machine needs 5 instead of 3 cores |
| All nodes killed and restarted, and the full rate after 6 s | 7,200 failures in the first 10 s, and an end-to-end p99 above 1 s for 3 s | Not traced. The run had no collapse until a stall of 864 ms, 70 s later |
| A zone is killed 8 s after that burst, and started 3 s later | Commit p50 of 70 ms for 20 s, 0.5% failures, and a failover of up to 511 ms. 50 s later the median was still 38 instead of 30 ms | It overlaps the burst's backlog, so the two are not separated |
| A host withholds 4.5 of a client machine's 8 cores (A, B) | Its background threads used 1.5 cores and its collector up to 1.6; its commits took over 1 s | The machine needs 3.3 cores, and does not shed the excess in time. Not repeated after the [bound on its timers](bugs/collapse-after-proxy-pause.md), except that C's slowest machines still had a p99 above 1 s |

Three of them repeat on one machine, with `bench reservation --shards 12 --loops 2 --server-cpus 8-19 --keys 1000000 --blocking --proxy --no-hints` and these flags. One run each. The spreading and the zone have no such reproduction yet.

| Flags | Result |
|---|---|
| `--client-cpus 20-22 --rate 8000 --burst-rate 16000 --burst-seconds 8 --sessions 106 --warmup-seconds 16 --seconds 27` | For 9 s after the burst, only 2,200 to 6,500 of 8,000 a second commit. 21 outcomes are unknown |
| `--client-cpus 20-31 --rate 15000 --sessions 200 --skew 0.99 --round-trip-ms 4 --warmup-seconds 14 --seconds 10` | Requests that avoid overloaded keys have a p99 of 6 s |
| `--client-cpus 20-31 --rate 20000 --sessions 266 --warmup-seconds 0 --seconds 15` | 52,000 requests are refused in the first 6 s, with cold clients too |

## What stands in the way

| Obstacle | Measurement |
|---|---|
| Client machines on busy hosts. Nothing can move their work | In D, one machine lost 3.8 cores, and had a p99 of 167 ms. The probe needs 1.1 cores there, and the product with its load generator 2.7 |
| Leaders on busy hosts | The quiet client machines of D still had a p99 of 53 ms. One node had 23% of the slowest commits |
| A leader has little headroom | With 10 keys, slow hosts need 1.5 cores for two loops. A profile of the loops has no Java method above 2.4% |
| The tunnels | Their threads wait for 1.8 cores of a leader that has 1.9 idle ones |
| One key commits once per whole transaction | The slowest 1% end to end wait 0.6 s for intents |
