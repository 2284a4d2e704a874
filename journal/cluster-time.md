# One cluster time with measured bounds

Default snapshots [no longer depend on it](fresh-snapshots.md).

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

That test had one group of nodes. On six real processes, an independent test let one raw clock jump forward by 500 ms. For up to 125 ms, default snapshots of the other group missed commits, about 25 in 12 jumps.
**So following a fast clock does lose real-time order,** until the other nodes' next query. The guarantees had listed it as a loss of availability only.

| Option, not built | Obstacle |
|---|---|
| A lower bound omits each gap between two reads of the clock | An idle node sleeps for 500 ms by the same clock, and so does an idle reference |
| A node adopts a bound that disproves its lease only once a second node confirms it | It would cover one wrong clock. Acknowledgements would need upper bounds, and a leader that has jumped has already logged its bound, which every replica adopts |

### Following a jump without acknowledging it

The simulator showed the loss for a jump of a leader, a follower, a host and the reference, by 10 ms to 2 s: 12 of 12 cases of `keepsOrderAfterOneRawClockHasJumpedForward`.
Refusing a jump would have needed lower bounds that fall, also logged ones. But only an acknowledgement can break the order, and a lower report to a client is always safe. So the time still follows the jump, and only those reports changed.

| Rule | Covers |
|---|---|
| A gain that ends a lease is *disputed* for 6 s, in which the jump reaches the reference and all earlier leases expire | The jump of any other node, also of the reference |
| A reply confirms the second highest undisputed bound of the leader and its followers | The leader's own jump. With two followers, a leader whose clock has stopped causes no wait |
| A follower without a recent lease contradicts nothing | Restarts, steps of the reference and outages of the metadata shard, which therefore wait no longer than before |
| The client's longest wait grows from 0.27 to 4.27 s | A version from a node that has jumped. The old limit alone lost the order for longer jumps |
| During a dispute, versions lead by up to 5 ms | A fast clock. Without this, 37, 29 and 30 of 300 commits of `commitsInOrderWhileOneRawClockRunsFast` were withdrawn, because the waits spread them over more leases |

A first idea was to let the confirmed time replace the one in each reply. An idle or cut-off loop has no recent acknowledgement, so clients would have created ids that are too old. Replies carry the difference instead.

Six real processes on a busy machine, with 12 jumps of 500 ms, two on each node, in one run each. A preloaded library must also replace `dlsym`: the first one never reached the JVM's lookup of `clock_gettime`, and showed nothing.

| | Stale default snapshots | Later commits with a lower version | Slowest pair of calls, once warm |
|---|---|---|---|
| Before | 41 of 35,151 | 41 of 35,154 | 319 ms |
| After | 0 of 16,566 | 0 of 16,569 | 1,192 ms |

A follower's bound is older than the leader's by one message. That costs a single write on an idle cluster about a tenth, and one of seven keys under 1%, because it waits for its slowest participant.
These are mean latencies of blind writes in the simulator, on nine nodes in three zones.

| Latency, and added round trip between zones | 1 key, before | After | 7 keys, before | After |
|---|---|---|---|---|
| 50 µs | 463 µs | 506 µs | 427 µs | 428 µs |
| 200 µs | 1,218 µs | 1,319 µs | 1,368 µs | 1,354 µs |
| 200 µs, 1.5 ms | 2,507 µs | 2,842 µs | 2,902 µs | 2,915 µs |
| 200 µs, 10 ms | 9,838 µs | 10,778 µs | 12,484 µs | 12,595 µs |

An independent test with 10 jumps and 3 stops found no wrong order. But the longer wait ignored the call's deadline: after a jump of 3.5 s, calls with a timeout of 5 s took 7.0 to 8.7 s. It now ends there, with an unknown outcome or an unavailable read.
Three scripted tests had relied on the short wait, with versions that were seconds ahead.

What remains needs an error that contradicts no bound, or a second fault. A gain that stays below the receiver's upper bound is adopted as true, so the order can be wrong by one uncertainty. A client times its wait on its own clock.
A node that restarts within the dispute, or gets its next lease from a parent that has just jumped again, adopts the gain undisputed. A shard with one replica has no second clock.
None of these is provably unavoidable: three references, with disjoint paths to each node, and clients that ask again instead of sleeping would cover them, at three times the traffic.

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
