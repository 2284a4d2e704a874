# One cluster time with measured bounds

## The problem

Each loop took the median of its own and its peers' wall clocks, and placement forms disjoint groups of three, so each group kept its own time.
Real-time order then needed all clocks within 250 µs, which no ordinary time service guarantees. Tests on three nodes could not show that.

Six processes without any fault, of which three had a clock 5 ms behind. The machine was busy, so the trial counts differ.

| | Stale default snapshots | Later commits with a lower version |
|---|---|---|
| Before | 207 of 985 | 238 of 1,009 |
| After | 0 of 232 | 0 of 219 |
| After, 20 ms behind | 0 of 267 | 0 of 258 |

## Options

Only the last one was built.

| Option | Why not |
|---|---|
| Every snapshot asks all shards | 2,000 sessions times 300 shards, and commits stay out of order |
| Report the measured skew as the bound | A client would need the maximum over all nodes, and every commit would wait for the worst one |
| No reference: aggregate the minimum of all clocks | A silent node holds the minimum back forever, so it needs leases anyway |
| The reference is one node's wall clock | A step or a failover invalidates the upper bounds of all other nodes, silently |
| The reference runs on a raw clock, and grants leases through the metadata log | Chosen |

Only upper bounds need a lease. A lower bound stays true forever, so an acknowledgement never needs the reference. A node without a lease selects versions
just above its lower bound, and therefore cannot commit in the future of the others. It only risks versions that are too low, and it knows that.

`System.nanoTime` is no basis: a time service slews it by up to 1/10, which would widen the bounds by 25 ms per query interval. Nodes read
`CLOCK_MONOTONIC_RAW`, and allow 500 ppm: 200 for steering, and 150 for each of two oscillators.

## What failed

| Attempt | Result | Change |
|---|---|---|
| 20 children per node, queried every 250 ms | 206 packets/s on the busiest idle node of 61, against a limit of 100 | 8 children, and 500 ms when idle. Levels query 25 ms apart by the cluster time, so the ages of samples do not add up |
| A restarted reference always waits for one lease | Three nodes did not serve within 1 s of a power loss | It starts at once if every node reports a restart |
| It starts at a ceiling that each lease logged | Versions led by up to 4 s after a quick restart. A tester then got about 30% stale snapshots: shards that were cut off had committed above the ceiling, and the wall clocks were behind | It asks all shards for a version, and no ceiling is stored |
| Leaders without any time answer no such query | 2 of 800 seeds never served: all nodes restarted between the first lease and the first logged time | After its timeout, such a node starts from 1 |
| A takeover paired its sample with an earlier clock read | A tester saw stale snapshots after a stall between the two reads | Each bound uses the read on its safe side |
| The margin after a lease was the last width | That width had grown for 4 s, so commits without the metadata shard took 5 ms instead of 2 | It is the width at the last renewal |

The old time returned to the wall clocks at 1/8 of real time after a forward jump. That is unsafe now: a node that is cut off would overtake a reference that
slows down. The time stays ahead instead, which harms nothing. So a step needs 30 s of evidence, and `status` compares each wall clock with the median one.

## Cost

Mean latency of one blind write in the simulator, on nine otherwise idle nodes. The network and the disk have the same latency.

| Latency | Before | After |
|---|---|---|
| 50 µs | 379 µs | 489 µs |
| 200 µs | 1,089 µs | 1,301 µs |
| 200 µs, and 10 ms round trips between zones | 9,777 µs | 10,210 µs |

The wait is thus mostly, but not completely, hidden. It is the path to the reference, plus the drift since the last sample.

`bench reservation` on six local nodes at 1,000/s, in alternating runs. Other jobs kept the load average at 94 to 167 on 32 cores, and the two builds also
differ by unrelated commits, so this settles nothing. The two bad runs did not repeat with less load.

| Seed | Commit p50 before | After | Aborted or failed before | After |
|---|---|---|---|---|
| 1 | 12.6 ms | 19.2 ms | 1.0% | 2.5% |
| 2 | 16.3 ms | 18.2 ms | 1.5% | 1.6% |
| 3 | 15.6 ms | 16.3 ms | 1.6% | 12.2% |
| 3 | 17.5 ms | 21.1 ms | 1.7% | 9.0% |
| 4 | 10.0 ms | 7.1 ms | 0.6% | 0.3% |
| 3, at a load average of 67 to 83 | 11.7 ms | 6.8 and 6.1 ms | 0.8% | 0.4% and 0.2% |

Upper bounds differ between nodes by their distance to the reference. That can make more intervals disjoint where a reader has voted an `upper`.

An idle node sends and receives 27 packets/s in a simulated cluster of 30, and 31 in one of 300; the busiest has 67 and 95. The metadata shard syncs one entry a second.
After a restart of all nodes of a cluster with more than three, shards serve up to 4 s later.

## A raw clock that stops

An independent test paused one machine at a time for 100 ms, with its raw clock stopped, and got stale default snapshots. That violates the assumed drift, but a paused
virtual machine is an ordinary fault, and the loss is visible: a latest read waits for a follower's acknowledgement, which is sent after the read has arrived.
Acknowledgements and time queries now carry the sender's lower bound. One that exceeds the receiver's upper bound ends its lease, and marks the reads that were running.
The cost is 8 bytes and two clock reads per acknowledgement; it was not measured by itself.

### Votes

That first check counted disproofs of a lease. It left four gaps: votes were not checked, a marked read still bounded a commit that deferred it, unsynchronized followers
sent 0, and a lease that expired during a read disproved nothing. With one random node of six paused about every 1.4 s, for 40 ms to 1.5 s, 25 of 10,575 later commits had a lower version.

Now a version keeps the `TimeReading` from which it was selected, and is compared with the node's lower bound after its replication round. No lease is involved.

| Option for a vote that fails the check | Verdict |
|---|---|
| Mark the reply | Durable votes imply the commit, so neither the client nor a resolver could abort |
| The follower refuses the entry | One message cannot tell a delay from a loss. That takes the round trip |
| Log a higher preferred version | It needs a new log command, and `upper` may be too low as well |
| Log an abort, and release the keys at once like any decision | A waiting read would miss a write that the next leader commits. `holdsTheKeysOfAWithdrawnVoteUntilItsAbortCommits` scripts that |
| Log an abort, and release the keys when it commits | Chosen. The log format is unchanged |

A retry must pass, so the leader has to adopt the follower's bound. Lower bounds therefore never fall now. The rule that the reference overrides a higher one is deleted: it let a
reference that had lost time pass its error to any node without a lease. The price is that the cluster time follows one raw clock that runs fast.
An estimate of an unsynchronized leader gets 1 ms of tolerance, or the drift between two commits would abort the second.

A disproved reference used to let all leases expire, and then stepped by the survey's margin of 250 ms, which the nodes learned at different times. It now takes over from another host's bounds,
and the other nodes stay synchronized. Reading that code also showed that steering moved the time by 10 µs at once, which could disprove a sample from just before the tick. It now precedes each sample.

Two runs with the same pauses then gave 0 of 5,261 and 0 of 17,544 commits out of order, no stale snapshot, and 16 and 14 aborts by withdrawal. The machine was saturated.
400 simulator seeds passed, 8 of them with a withdrawal. So did 200 seeds of a build that fails every 20th check at random, with 4,674 withdrawals.

### A raw clock that runs fast

In the simulator, one of three raw clocks gained 1 ms every 12 ms for 3.6 s. The cluster time followed by 293 ms, and commits stayed in order. The median of wall clocks in 0.2.0 outvoted such a clock.
A majority could do so again, but that node has already given its lower bound to clients and to its logs. Ignoring it would lose real-time order, and following it only costs aborts and a lead. It was not built.

### Limits of doubt

Doubt exempted transactions from the check of real-time order without a limit, so permanent doubt would have passed. Each seed now requires that it ends after the faults.
`verify` requires that within 20 s of each repair, and is inconclusive if most attempts outside its faults are exempt.

## The cost of all fixes of wrong answers

`678d0f45` against `cff50b6f`, which has these fixes and the smaller futures. Three nodes on 16 of 32 cores, 4 million keys, 40,000/s for 15 s, in alternating runs without a violation.

| Build | Server CPU, µs | Client CPU, µs | Commit p99, ms | Failures |
|---|---|---|---|---|
| `678d0f45` | 210, 188, 185 | 88, 89, 79 | 20, 54, 21 | 0, 3.6%, 0 |
| `cff50b6f` | 178, 179, 181 | 65, 68, 67 | 14, 13, 20 | 0, 0.87%, 0 |

The cause of the failures was not recorded. Three runs of `38cb798c` had none.
