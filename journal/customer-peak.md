# The customer's peak with gathered leaders

The customer's profile is 150,000 reservations a second from 2,000 blocking sessions with plain reads, through one proxy on each of 25 client machines.
By the design documents, `678d0f45` commits 137,000 a second with it on 90 servers, with a commit p99 of 190 ms, 8.6% conflict aborts and 8.3% failures.

## The question

One machine has neither the hosts' stalls nor the cost of a packet between machines. With gathered leaders, the new overload signal and the latency budget:
does the profile keep the limits on 90 servers, and if not, in which stage is the time of the slowest 1%? Nine servers rehearse the commands at the same load per server.

## Runs

One run each, on different machines, with default settings and without a violation. Servers have 4 cores, and clients 8. The floor is the commit p99 of the design documents' probe
with the best leader of each three, a client pass of 4 ms and rounds of 2 ms, before and after the run. Its median was 13 to 15 ms on 90 servers.

| Build | Servers, clients, offered | Commits/s | Commit p50 / p99, ms | End-to-end p99, ms | Aborts | Failures | Server / client CPU, µs | Leading nodes | Floor, ms |
|---|---|---|---|---|---|---|---|---|---|
| `d76b7933` | 9, 3, 15,000/s for 40 s | 14,999 | 13 / 25 | 53 | 0.06% | 0 | 455 / 295 | 3 to 4 | 12, 13, 13 |
| `0dd8c2c9` | 90, 25, 150,000/s for 180 s | 144,900 | 66 / **377** | **3,326** | **10.4%** | **3.5%** | 662 / 685 | 53 to 81 | 53, 52, 58; 54, 54, 60 |
| `519d0725` | The same | 142,981 | 44 / **299** | **2,916** | **7.2%** | **4.6%** | 581 / 552 | 29 to 43 | 38, 40, 41; 77, 90, 76 |
| `519d0725` | 30 s more, with `top` on each machine | 142,109 | 52 / **358** | **2,703** | **6.9%** | **5.2%** | 569 / 557 | 30 to 40 | |

Aborts include refusals. **The limits are missed, also as multiples of the floor.** The release was not run on these machines.

| Stages of the median commit, ms | Session and proxy | Network | Node queue | Round | Replication | Reply pass |
|---|---|---|---|---|---|---|
| 9 servers | 1.9 | 3.0 | 0.9 | 1.6 | 5.4 | 0.4 |
| `0dd8c2c9` | 14.9 | 25.0 | 1.7 | 3.1 | 17.7 | 2.4 |
| `519d0725` | 9.5 | 13.2 | 1.7 | 3.4 | 13.7 | 2.5 |

**Wrong guess: nine servers predict ninety.** They have the commits per leader, but an eighth of its packets to clients.

**The first run fed on itself.** Leaders spread for a false saturation 2,159 times, and moved 22 times a second. Client machines then handled up to 43,000 packets/s.
`gathered-leaders-overload.md` has the fix.

**The second run stayed gathered, and shows what is left.** These are readings of its records; none has been tested by a change.

1. **Packets.** Leaders handled about 20,000 a second and client machines 24,000, against the probe's estimated 15,000 and measured 16,000. On a leader, two tunnel processes were each
   half busy beside two loops at 50 to 60%, on 4 cores. Replication shares that queue with the replies. **Wrong guess:** sockets with data in one direction only, and many bare
   TCP acknowledgements, were taken for the product's. They were the tunnel's own.
2. **Collapses.** The best seconds had a commit p99 of 76 to 100 ms. In between, refusals reached 60% of the requests for seconds, first when the warm-up approached the full rate.
   1.09 million transactions were not admitted. The metrics of most servers showed throttling, at under 3 of 4 cores. One throttled leader of 30 refuses a fifth of all transactions.
3. **The search for a leader** took 353 of the 720 ms of the slowest 1%, with 7 changes of leadership a second. Of the logged transfers, 858 were for health and 232 for saturation.
4. **Client machines** lost up to 2 of 8 cores to steal, and two counted as saturated. The worst had a commit p99 of 655 ms, and the median one 191 ms.
5. The kernel's counters show almost no TCP timeout during the runs, so lost packets are not the cause.

## The second question

Which of packets, searches, transfers, throttling, TCP's congestion control and the load generator's two carrier threads cause the distance to the floor?
A smaller cluster has either a leader's packets or a client machine's, but not both. So one run at full scale switches a patched build between variants every 10 s.

The build is `ee9864ad` with switches. Each row is one window of 8 s at 150,000/s, and includes the changes of the rows above it, unless stated. Latencies are those of
the sampled commits. The floor was 36 and 37 ms, with a median of 10 ms. The windows ran from the last row to the first.

| Variant | Commit p50 / p90 / p99, ms | Packets/s of a leader; a client machine |
|---|---|---|
| Defaults | 34 / 72 / 370 | 21,600; 25,200 |
| 4 carriers instead of 2, no admission thresholds, no search for 150 ms | 36 / 71 / 200 | 20,800; 24,900 |
| Reno instead of BBR | 34 / 60 / 99 | 19,900; 24,200 |
| Replies wait up to 4 ms for the other loop, instead of about 1 ms | 36 / 60 / 96 | 17,800; 21,200 |
| No spreading, and a margin of 5 ms for transfers by health | 32 / 54 / 79 | 18,000; 21,400 |
| A proxy's pass costs 267 instead of 134 µs per socket | 29 / 46 / 74 | 13,200; 14,600 |
| Rounds of 8 instead of 4 ms | **27 / 38 / 60** | 12,400; 14,700 |

A second series changed one thing at a time from the last row. The hosts became slower during it: the unchanged variant went from 27 / 38 / 61 to about 31 / 47 / 72.

| Variant | Commit p50 / p90 / p99, ms | Packets/s |
|---|---|---|
| Unchanged | 27 / 38 / 61 | 12,100; 13,700 |
| 400 µs per socket | 31 / 39 / **54** | 10,000; 11,300 |
| BBR | 28 / 39 / 67 | 12,000; 13,700 |
| 200 µs per socket, rounds of 6 ms | 26 / 43 / 72 | 13,900; 15,800 |
| 7 carriers | 28 / 41 / 62 | 12,000; 13,600 |
| The proxy polls without a pause; with pauses of 1.5 ms | 29 / 44 / 67; 31 / 49 / 73 | 12,800; 14,700 and 11,600; 13,300 |
| The default margin for health | 33 / 52 / 76 | 11,800; 13,600 |
| The default search, and by chance an election | 37 / 65 / 185 | 12,500; 14,900 |
| Thresholds and spreading on | 31 / 47 / 72 | 11,800; 13,800 |
| 400 µs per socket, rounds of 12 ms | 66 / 142 / 1,087, a collapse | 22,800; 19,400 |

- **Packets decide.** Halving them lowered even the median, although each request waits 4 ms longer for its pass and round. The congestion control does not matter: its apparent gain was an election in the window before.
- **Nearly half of the packets were surplus.** A request packet had 1.6 reply packets and 0.5 bare acknowledgements. The probe has one reply.
- **A bug:** the first connection of a socket selected its batching, and a proxy's own request for the map could be that one. Such sockets carried 1,700 unpaced writes a second, three of them to one leader.
- **The collapse is metastable.** After a disturbance of 200 ms, the end-to-end p99 stayed at the timeout for 20 to 30 s, with 15 to 20% aborts. Three loops feed it: reads that queue for hot keys made
  their sessions search the followers; votes that block for 100 ms are resolved with unpaced packets between all leaders; and the queues of hot keys themselves.
- **Hot keys set the end-to-end p99,** at 155 to 170 ms beside a commit p99 of 55 ms and 0.7% aborts. By arithmetic, the key of rank k gets 70 / k^0.45 writes a second, and 12% of the transactions meet a key that is claimed or held for a cycle of 60 ms.
- About every 20 s, one of the 30 leaders lost an election, mostly in a second in which it wrote 30 to 65 MB of flushes and compactions. Each cost 2 s with a p99 above 200 ms.
- One of 90 nodes crashed inside the JVM's collector, in the second in which a profiler was attached to it.

## The third question

With one reply per round, one socket per peer and the session limiter: which intervals are best, and what does a failover cost? Then, on nine servers: where does a successor's time go in its first seconds?

The build is `bde38e21` with switches, on hosts with a floor of 28 and 34 ms. Each row is one or two windows of 8 s, in which the p99 also follows the hosts.

| Cost of a proxy's write, µs; round, ms | Commit p50 / p99, ms | Packets/s of a leader; a client machine |
|---|---|---|
| 110; 3.3 | 23.6 / 89 | 18,700; 21,500 |
| 134; 4, the defaults | 23.5 / 75 | 16,700; 18,400 |
| 167; 5 | 22.7 / 48 | 13,600; 15,600 |
| 200; 6 | 23.5 / 53 | 11,700; 13,100 |
| **200; 4, chosen** | **20.9 / 43** | 12,500; 13,900 |
| 200; 3 | 21.7 / 46 | 13,300; 14,100 |
| 267; 4 | 23.8 / 50 | 8,800; 11,000 |
| 200; 4, with both loops of a leader on one thread up to 95% | 22.5 / 52 | 11,400; 13,300 |
| 167; 2.5, and 167; 5 with shorter pauses of the proxy | Collapses, each after a leader had lost an election | 20,000 to 23,000 |

**Wrong guess:** the pass and the round should be equally long. With one reply per round and none without a request, a shorter round adds few packets.

### Takeovers

In that run, each takeover cost 2 s with a p99 of 200 to 400 ms, and about half of them started a collapse of 6 to 10 s. Of 208 transfers for health, only about one in eight left a machine that was losing 0.4 cores or more to its host.
The others left a node whose own backlog had raised its delays. Nine servers with a profiler then showed the first second of a successor:

| Finding | Change |
|---|---|
| The compilers took 130 to 190% of a core after about 100 deoptimizations, and left each loop 50 to 55% | A longer warm-up, and no uncommon traps: see `warm-up.md` |
| Both loops stayed on one thread for 60 to 100 ms | They separate when one wins an election |
| 11% of a core answered requests for the cluster map. Each session tested the slow leader with one per shard, and each computed a replica's whole status | The test has a short reply. A session searches for a map after 3 s instead of 400 ms while other leaders reply |
| The successor looked unhealthy, and passed its shards to the next cold node | Its health is not judged for 3 s |

Putting the minimum term before health, and raising it to 3 s, was tried first. A group then stayed divided for that long after it had left a stalling host, which `GatheredLeadersTest` refuses.
Subtracting the probe's time in the run queue would separate a node's own load from its host's, and was not needed.

`b6545212` has these changes apart from the warm-up, the chosen intervals, deferred reads at this latency, and paced flushes. Two thirds of its nodes also had fewer compiler threads. The floor was 23 and 34 ms.

| Period | Commit p50 / p99 of its 2 s windows, ms | End-to-end p99, ms | Failures |
|---|---|---|---|
| 94 s without a fault | 18 to 21 / 35 to 64, once 111 | 86 to 196, twice about 800 | 0.01% |
| A leader is killed, twice | 23 / at most 89 | At most 315 | As before |
| A leader is paused | 25 / 192 | 881 | As before |
| Two nodes of one group are down, by a mistake of the script | | The timeout | **Up to 98%,** although only 22% touch that group |
| A zone is down for 30 s | 41 to 78 / 120 to 850 | 1,000 to 5,100 | **2 to 4%,** after 15% in the first 8 s |

The 98% are explained by the generator, which held one second of arrivals: requests that wait 10 s for 22% of the load need 2.2 s. It now holds 11 s. That run was not repeated.

Without a fault, 80% of the sampled commits above 45 ms came from one of the ten sampled client machines. With a zone down, four leaders had most of the commits above 100 ms, and waited for their only follower.

### The unpatched build

Question for 115 machines: does `855b1db3`, with default settings, keep the limits for 3 minutes with the customer's profile? The runs above had a build with switches, and lasted at most 94 s without a fault.

It does not. The floor was 60 and 65 ms before the runs, and the hosts withheld 15 to 16 cores during the probe. After the runs, and directly after the kill of the servers, both samples were 250 ms, with a p90 of about 200 ms; the cause is unknown.
The median of the four would pass the commit latency, but the runs miss 1.5 and 3 times the earlier floor, and the limit of failures on any hosts.

| 180 s | Commits/s | Commit p50 / p99, ms | End-to-end p99, ms | Aborts | Failures | Server / client CPU, µs |
|---|---|---|---|---|---|---|
| The customer's profile | 149,612 | 26 / 144 | 688 | 1.4% | 0.25% | 462 / 511 |
| 25 asynchronous sessions with hints | 149,836 | 23 / 102 | 367 | 0.16% | 0.11% | 438 / 145 |

In the first run, 23 client machines had a commit p99 of 72 to 88 ms, and two had 173 and 328 ms, with generator delays of 40 and 81 ms. The slowest 1% of the commits spent 165 of 206 ms in the proxy's stages and the network.
The slowest 1% end to end spent 1,311 of 2,001 ms waiting for intents, and 20% of them waited longest for one node. Whether the slow clients held those intents was not determined.

## The fourth question

About every 20 s, a leader without steal or a collector pause lost an election, and answered again 10 to 50 ms after it. What stalls it: its own process, its kernel, its host or its tunnel?
And does a zone outage still cause failures? One machine has neither hosts nor tunnels. Eighteen servers have six leaders with the load of the full scale, and a patched build samples the stacks of a late loop.

One run of `a048fa77` with that patch: 18 servers, 5 client machines, 30,000/s with the customer's profile for 540 s. No request of 16.2 million failed, and there was no violation.

| Period | Commit p50, ms | Commit p99 of most 2 s windows, ms | End-to-end p99 of them, ms |
|---|---|---|---|
| 180 s on quiet hosts | 14 | 20 to 30 | 48 to 60 |
| The hosts withhold about 2.5 instead of 1.2 cores in all | 22 to 24 | 44 to 67 | 107 to 150 |
| A node is paused; a zone with three of the leaders is killed | 28; 30 | 111; 268 in the first second | 333; 737 |
| The zone is down for 30 s, and then returns with cold nodes | 17 to 35 | 30 to 110 | 72 to 231 |

The longest time in which a shard committed nothing was 73 ms. **A zone outage no longer causes failures** at this size.

**The network stalls, and not the leader.** Followers saw no ping for 40 to 83 ms, although the sender had sent one every 10 ms. Each machine had such a stall every one to two minutes, at multiples of 5.14 s,
which is also the rate of its balloon's statistics interrupt. They did not coincide with reads, writes or discards of the disk. The sampled stacks showed no loop that was blocked in the kernel.
**Wrong guesses:** a lock held by a starved compaction thread; writeback; the guest's reclaim of cold pages, which had reclaimed none on the machine that was inspected.

The one election had followed such a stall: the leader's delayed pings said that it received nothing. Ignoring those reports after a gap changed nothing in the simulator,
where a stall of 56, 62 and 68 ms causes an election by silence in 1, 7 and 10 of 10 seeds.

| Option | Verdict |
|---|---|
| A minimum timeout of 90 ms | Slows each failover by 25 ms, also where the network never stalls |
| The existing estimate of recurring stalls | It needs two stalls within seconds |
| **Twice the longest network stall of the last minutes, up to 90 ms** | Chosen. After one stall of 52 ms, one of 70 ms causes no election in 3 of 3 seeds, against 0 of 3 without it. One of 75 ms still does in two |

A leader that lost 0.45 cores to its host kept its shards for 200 s beside a follower that lost none: its wake-up delay stayed inside the margin. Steal itself would separate the two, and was not tried.

## The fifth question

With shorter waits behind contended keys, a cheaper client, and a timeout that covers stalls of the network: does the profile keep the limits on 90 servers?
And does it keep them beside dying clients, a stalled follower, a failed leader and a lost zone? A smaller cluster has neither the packets nor the hottest keys.

One run of `801463ab` with default settings. The floor was 27 and 31 ms before it, and 36 and 42 ms after the two experiments below, beside the idle servers.

| 180 s | Commits/s | Commit p50 / p99, ms | End-to-end p99, ms | Aborts | Failures | Server / client CPU, µs |
|---|---|---|---|---|---|---|
| The customer's profile | 149,877 | 26 / **91** | **358** | 1.2% | 0.015% | 484 / 462 |

**The limit of failures holds now, and both latency limits are still missed,** also as multiples of the floor. The faults were therefore not run. The failures were 4,097 refusals at overloaded keys, and 55 others.

- Two client machines lost 2.65 cores each to their hosts, and had a commit p99 of 110 ms. One with little steal in that sample had 232 ms, which was not traced. The others had 70 to 84 ms. Leaders lost at most 0.13 cores in a sample of 40 s.
- The median commit: proxy 5.8, network 6.0, node queue 1.5, round 2.2, replication 8.3 and reply pass 2.0 ms. The probe's whole median is 9 ms.
- The slowest 1% end to end waited 0.9 s for intents.
- Leaders changed 281 times. 22 changes were elections, against about 43 in the previous run, and 92 were for saturation. That rule had just been extended to any loop that is 95% busy.

### The priority of the event loops

On one leader, the loops waited in run queues for 40 to 53% of the time that they ran, in a sample that its own script disturbed. Two further runs changed the scheduling of the product's threads every 12 s, from outside.
Cells give the range of the 2 s windows, without the first after a change.

| Variant | Commit p50, ms | Commit p99, ms | End-to-end p99, ms |
|---|---|---|---|
| **First run.** Default, in five periods | 21 to 26 | 37 to 71 | 93 to 169 |
| Loops only on the two cores without the network's interrupts | 22 to 24 | 47 to 60 | 115 to 142 |
| Loops under `SCHED_IDLE` | 30 to 35 | 82 to 161 | 221 to 659 |
| Loops under `SCHED_FIFO` | **19 to 20** | **36 to 47** | **87 to 120** |
| Clients only on the cores without those interrupts | 21 to 23 | 43 to 49 | 99 to 121 |
| **Second run,** on slower hosts. Default, in five periods | 25 to 39 | 63 to 167 | 160 to 1,687 |
| Loops at nice -15; also the logs and proxies | 28 to 31; 28 to 36 | 87 to 101; 67 to 145 | 222 to 266; 176 to 1,228 |
| Loops under `SCHED_FIFO`, twice | 24 to 25; 23 to 28 | 75 to 93; 59 to 88 | 199 to 315; 160 to 221 |
| Also the logs | 25 to 31 | 78 to 169 | 206 to 487 |
| Also the proxies, twice | 22 to 24; 24 to 26 | 54 to 75; 64 to 118 | 151 to 195; 167 to 288 |

`SCHED_FIFO` lowered the median by up to 5 ms, and a nice value gained nothing. The hosts' own changes are as large, so the gain in the p99 is only a hint. It is not built:
a saturated real-time loop would starve the kernel's workers on its core, so it must return to the default policy before that.
