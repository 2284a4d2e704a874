# Holding 2 TB

## Questions

One machine has neither the disk space for the customer's data nor separate page caches and links, so these needed clusters of machines with one core, 4 GiB and 24 GB of free disk.

| Cluster | Question |
|---|---|
| 9 servers, 42 GB | Do all steps work at 14 GB per server? Why do leaders change during a load, and what limits its rate? How far does the pacing slow a rebuild? |
| 420 servers, 2 TB | Does one cluster hold 60 million documents in 2,000 shards, serve both workloads while a lost machine is rebuilt, and return every document? |

Each figure is from one run. The machines' traffic passes through tunnels on their own cores, which cost about 100 µs per packet, and their speeds differ by up to two times.
No machine was excluded or replaced. The build of the large run was `b934781e` with the changes of `c230ce39`, `edae8c00` and `03cbb0a2`, and after its restart also `5ce41384`.

## Results

| | 9 servers | 420 servers |
|---|---|---|
| Formation | 34 s | 48 s |
| Load | 41.7 GB in 503 s | 1,966 GB in about 16 minutes: 84 GB in a first attempt, and the rest in 803 s |
| Disk per server after the load | 14.3 to 14.6 GB | 14.3 to 15.6 GB; up to 16.7 GB after the rebuild |
| Peak resident memory | 1,604 MiB | 1,633 MiB |
| Reservations beside documents | 430/s and 30/s: commit p99 32 ms, and 124 ms in the rebuild; no failure | 10,000/s and 700/s: commit p50 38 ms, p99 918 ms; **6.9% failed** |
| Rebuild of a destroyed machine | 566 s, with two spares and a restart of all nodes in between | 280 s |
| SIGKILL of all servers | Serving after 44 s, but for 4 shards that had also lost a member | Healthy within 91 s |
| Every document read and checked | 254 s | 906 s, after the rebuild and the restart |

No check found a violation. The aim of 20,000 reservations a second with at most 0.1% of failures was missed, and so was a rebuild in 3 minutes.

## The slowest group limits a closed loop

The first load had 2,500 batches in flight, the density of the rehearsal, and ran at 550 MB/s. Nearly all batches had collected at two groups on slow hosts. A node refuses a
waiting reservation after 250 ms, and its client repeated it at once, so one node sent 6,000 refusals a second and had no CPU for anything else. With 208 batches, the load ran at 2,340 MB/s.

The backoff now grows to a third of the wait. In the simulator, 300 waiting batches cause 1,669 refusals in 4 s instead of 4,452, at the same throughput. That was not run on machines.

The verification had the same collapse with 1,040 reads in flight, at 1,200 MB/s, and ran at 2,160 MB/s with 288, after the restart. Reads have no such backoff.

## Packets limit the reservations

A transaction reaches about 7 of 420 nodes, so a client that sends 1,100 a second has one message in most packets. With 18 such clients, the cluster collapsed near 9,000/s, with a median CPU use
of 94%, of which the nodes' processes had a quarter. It was healthy seconds after the load had stopped. With 5 clients, which batch more, a ramp reached 14,000/s before the next of the stalls below.

## A stall in every minute

At 10,000/s, almost no request failed for 52 s of each minute, with a commit p99 of 75 to 400 ms. In the other 8 s, most did, on all machines at once.

**Wrong guess:** a server lost 1,000 TCP connections just before each stall, and `ChannelPool` closed idle connections every 60 s, in the same second on all nodes. Each pair now has its own phase.
But a second run with that change stalled with the same period, and failed 11% of its requests.

The descriptors of an idle server then showed that those connections were the network's tunnels, which it closes when they are idle. A few seconds later, all of them were opened again, 60 s after the previous
stall and without any request. The only known sender is the TCP keepalive, which had an idle time of exactly 60 s. So the likely cycle is:

1. A stall makes votes late, and their recovery uses the connections between all nodes.
2. The network closes their tunnels.
3. All 176,000 pairs of nodes send a probe within seconds, and opening the tunnels causes the next stall.

Each socket now draws its idle time from 30 to 90 s. **No run has checked that.** The simulator has neither keepalives nor tunnels.

## Recoveries prolong an overload

The first step occurs on any network: the collapse above had 10,000 recoveries a second. The simulator reproduces it with 18 nodes and 90 shards, at 0.3 to 0.9 ms of CPU per received frame.
Eighteen sessions offer 2,000 transactions a second for 8 s, and then 300 for 4 s, each on 3 to 12 of 2 million keys. Once a commit takes over 600 ms, every participant resolves it, although its client is alive.
That gives the slowest node up to two more requests from each other participant, and so makes the next commit late too.

| Rule | Commits in 12 s, by seed | Resolutions |
|---|---|---|
| Fixed delay | 844; 1,726; 1,728 | 2,846; 3,383; 2,903 |
| A participant that a resolver has asked waits 500 ms for its result | 1,828; 1,817 | 3,061; 2,405 |
| That, and a delay of four more mean times to a decision | 2,339; 2,052 | 2,142; 1,277 |
| That wait, and 5 s more for all votes, as a bound | 3,227; 2,811 | 354; 177 |
| **After a late decision of a client, its loop adds twice that vote's age, at most 3 s** | 3,145; 3,103; 2,968 | 428; 227; 259 |
| That, and a wait of 1 s for another resolver | 3,421; 2,853 | 376; 302 |

**Wrong guess:** the duplicates among resolvers were the cost. But their requests arrive after the others have started. The mean fails because it is per shard, and so adapts in seconds, and because its samples end at 300 ms.
A decision counts as late only if it precedes that of every resolver. So neither a dead client nor a stalled one lengthens the delay, and a cluster whose commits take under 500 ms is unchanged.

With 120,000 keys, many votes block a request, and those keep their delay: 1,784 and 1,334 commits became 2,109 and 1,995. Delaying them and their collections too gave 2,266 and 2,300. That was not adopted, because slow clients would then hold their keys for seconds.

With 36 faster nodes, or after a stall of all nodes for up to 3 s, recoveries fell to a few percent of the frames within 5 s even without the change. On seeds 1 to 3, `SaturatedNodesTest` has 22 to 56 resolutions, and had 151 to 290. **The 420 machines have not run this change.**

Seed 1 of that test failed after a change of the client's limiter, `ed6a2d51`. Its limit, one resolution per three commits, had never held on all seeds:

| Build | Seeds | Resolutions | Commits | Seeds above the limit |
|---|---|---|---|---|
| `9073c756` without the added delay | 1 to 12 | 6,501 | 2,477 | 11 |
| `39f68173`, which added it | 1 to 12 | 689 | 3,713 | 3 |
| `7ab07b9a`, before that change | 1 to 26 | 1,515 | 8,264 | 4 |
| `9073c756`, after it | 1 to 26 | 1,745 | 8,180 | 9 |

The commits differ by 1%. Four times the vote's age, a slower decay and a constant 3 s each left seed 1 above the limit. Its trace shows votes that are resolved long before the added delay: single ones,
and then all votes of several shards at once, probably inherited by new leaders. Delaying the blocking votes too made it pass, but gave 2,525 instead of 2,615 commits on seeds 1 to 8, and was not adopted.

## Transfers on one core

A shard had passed 170 terms in an earlier load. Of 1,169 new terms in two minutes, 1,088 were transfers: 440 to a healthier node, 360 back to the preferred one, and 282 from a slow loop.
On one core, a leader's own threads cause its wake-up delay, and even the CPU steal followed the load, from 1% to 12%.

| Option | Result |
|---|---|
| A larger discount for the utilization | The delay was three times the largest discount. Not built |
| Subtract the process's own CPU time from the delay | It misses the steal. Not built |
| Longer terms after each transfer | It would also delay the escape from a stalling host. Not built |
| **Tolerate the delay that the node lost after both of its last two transfers** | Chosen, for nodes with one loop. In the simulator, 36 transfers in 30 s instead of 120 |

The first version sampled the delay 2 s after a transfer, when the preferred leader often had its shards back, and gained little on machines. With the minimum over those 2 s, the large load had 3.6 new terms per shard and minute,
against 12.5 in the rehearsal, but also two thirds of its rate per group. Under reservations there were still 8, including the elections of the stalls. So the transfers are fewer, and not gone.

## Copies

A repair's source opened an iterator over all levels for each large value, past the block cache. It now uses a point lookup. A comparison on machines was spoiled by a cold compiler, so the gain is unmeasured.
Most of the source's time is the read of the value. On one core, a stream ran at 8 to 16 MB/s under load, and the commit p50 rose from 6 to 16 ms.

## Latency beside documents

Six servers with 4 cores held 10 GB each. A tmpfs left them 4 GiB, so most values were read from the disk. They served 2,000 reservations beside 500 document requests a second, of which 20% were updates.

| Meanwhile | Reservations: commit p99; end to end; worst 10 s, ms | Documents: read p99; failures |
|---|---|---|
| Nothing, 45 s | 28; 54; 30 | 3.6 s; 0.2% |
| A backup at its default rate, 50 s | 32; 68; 46 | 2.4 s; 0.01% |
| An erased server is rebuilt in 165 s of 200 | 38; 77; **116** | 7.1 s; **9%** |

No reservation failed, and the documents paid for it. A server's disk peaked at 14.7 GB.

Four clients with one core each backed up 2.4 GB to one SeaweedFS server in 44 s, and one client in 78 s. The restore took 44 and 80 s. That misses a factor of three. The runs include the warm-up of each client's compiler, and their limit was not traced.
On one machine, with 3.3 GB in a directory, the backup took 12 and 22 s, and the restore 29 and 39 s.

## Two findings by reading

- The other machines of a restore read only the first shard's record, and could report its completion before all shards were unlocked. They now copy that record to all shards first.
- A replaced database was deleted on an almost full disk if the loop had ever received a chunk. Each incomplete replica must now have a responsive source.

## The earlier gaps, on one machine

A review of `678d0f45` had six scripts for large data. Each ran once on a busy machine: the first five on `59f784d2`, and the last on `9a73d19a` with 5 reserved cores.

| Case | Result |
|---|---|
| The receiver of a copy pauses for 7 s | 500 MB sent for a shard of 492 MB |
| A replica misses 393 MB of updates | 403 MB sent |
| A load is interrupted, and a document deleted | It resumes, and the verification exits with 6 |
| Small rows beside updates of 1 MiB | Compactions wrote 3.5 times the flushes; the limit is 4 |
| An idempotency key on each transaction at the peak | **Missed:** 93 bytes per commit, or 1.2 TB per replica and day, against an aim of 0.5 TB. The aim allows 38 bytes, of which [such a commit without a key](idempotency-rows.md#measurements) takes 27 |
| A node is replaced beside reservations and updates | No failure, and no slow second after the first snapshot. In the 11 s before it, 11 elections occurred and the commit p99 reached 0.9 s; the new node probably started on the same cores then, but that was not traced |

## A second run, with two cores per server

| Cluster | Question |
|---|---|
| 9 servers, 5 GB | Do the commands work on `38867064`? |
| 420 servers with 2 cores, 2 TB | After the fixes of repairs and memory bounds, does the cluster hold 2 TB, serve 20,000 reservations a second beside documents while a lost machine is rebuilt, and return every document? Is the stall in every minute gone? |

The disks set the count of servers. The tunnels took three quarters of a single core, so the servers now have two.

One run of `38867064` with default settings, 1,260 shards and 24 client machines with 4 cores. No machine was excluded. The floor was not measured. The median server lost 4% of its time to steal, and the worst ones 55%.

| Step | Result |
|---|---|
| Formation | 33 s |
| Load 1,966 GB, with 768 batches in flight | 339 s |
| 20,000 reservations a second on 8 million keys, for 300 s, from 20 machines | 20 of 6 million failed, and 0.12% aborted. Commit p50 20 ms and p99 107 ms; end to end 274 ms |
| Beside them, 1,400 documents a second from 4 machines | **1.3% of the updates and 0.8% of the reads failed**, with 183 unknown outcomes. Commit p99 664 ms |
| A server is destroyed after 70 s, and removed | The longest failover of the run took 267 ms. Its 9 replicas were rebuilt after **193 s**; the goal is 180. No reservation failed from then through second 190 |
| Every document read and checked | 375 s |
| Peaks of a server | 16.1 GiB of disk, and 2,934 MiB resident of a bound of about 4,000 |

No process exited, and no check found a violation. The replicas' checksums were not compared. The stall in every minute did not occur, but the keepalives and the cores both changed.

**The documents.** Their commit p99 exceeded 1.5 s only in the first 27 s. In that time, the host of one of their four client machines withheld 32 to 53% of its cores. That process grew to its heap's limit, and recovered within 10 s of the steal's end.
The worst 10 s failed 23% of the updates, which is about that machine's share. The report has no failures by machine, so this cause is inferred.

**Changes of leader.** The reservations' run had 16,229, or 2.6 per shard and minute. The logs of the whole cluster's life give a reason for nearly all:

| Reason | Count |
|---|---|
| Another node is healthier | 22,828 |
| Back to the preferred leader; a node warms up; the group gathers | 7,023; 2,726; 385 |
| A slow loop, a stalled disk, or saturation | 431 |
| An election after a leader's silence | 318, including those for the destroyed server |

With two cores, a leader's wake-up delay has bursts of about three times its long-term mean, while its followers measure none. `OwnDelayEstimator` works as designed: the median difference at a node's first transfer was 1.7 ms, and at its sixth 2.5 ms.
But the bursts pass that too, so each group moves about every 23 s. That was not changed, and its share of the p99 was not measured.
