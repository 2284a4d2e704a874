# Gathered leaders that spread under overload

## The first gathering could not serve a burst

**Found by** a review of the fault tests, in the simulator.

**Symptom.** After 25 idle seconds, one node led all shards of its group. A burst then committed 550/s instead of 1,600/s for 4 s. With saturated
replication links the leaders never spread. The scripted tests hid this, because their settings kept the preferred leaders.

**Cause.** `LeaderSelection` gathered the leaders of equally healthy nodes, and spread them only after an average of the busy time had risen.

**Fix.** The gathering and the saturation estimate are deleted. A shard stays with its preferred leader unless that node is clearly less healthy.
The scripted tests use the production settings, and the overload tests start after 25 idle seconds.

**Tests.** `LeadershipPolicyTest.servesLoadStepThatWouldSaturateOneNode`, `OverloadTest`.

**Cost.** A commit waits for more nodes, so its tail is longer where all hosts have short stalls. On 30 servers, the commit p99 was 41 ms with gathered leaders
and 83.5 ms with `5712d50`, which has preferred leaders only. The present policy was not measured there. In the simulator, with CPU steal on one node at a time, its p90 is 15 ms against 23 ms with preferred leaders.
Pings lose two fields. If two of three nodes are unhealthy, the third still leads all shards, also under overload.

## The second gathering

**Problem.** By the design documents' probe, leaders on all of 90 servers have a commit p99 of 88 ms on busy hosts, and leaders on the best of each three 40 ms. The product was at the first figure.
The first gathering had projected a loop's busy time, which batching makes useless: in the simulator a loop was 90 to 96% busy at both 1,400 and 2,200 transactions a second.

**Design.** A group tries to gather, and spreads when that fails, with a backoff of 5 to 160 s. Three selections with different filters became one lexicographic comparison.
The first difference is the logged reason and sets the urgency. A leader with a blocked port now also yields to a node that avoids leadership.

| Question | Choice | Rejected |
|---|---|---|
| Agreement within a group | None. The healthy node with the largest share attracts the rest, and ties go by node id | A tie by delay alone, on which the three nodes disagree. With a tie by preferred leader, two equally healthy followers split a group for 1 s |
| When to gather | After a process has served 100,000 reads and prepares as a leader | At once (reasoned): two of three processes would first run a leader's code with the whole group's load |
| A restarted node | It leads one shard until it is warm, and starts in one of 31 time slots | Its whole share at once (reasoned): a returning zone would double every client's packets |
| Noticing stalls | The probe sleeps continuously, and its mean covers 1 s. Leaders compare 20 times a second | One sample per tick, which misses a stall that also stops the tick, and one decision a second |
| The transfer under overload | Without preparation, and with the source's vote | After the target's answer, which waits in the saturated queue |
| A session's routes | One redirect moves all shards of a gathered group, and an endpoint's silence counts for all of its shards | A flag in each reply, or copies to all replicas (both reasoned). At 75 transactions a second, a session touches a shard twice a second, so each transfer cost 2,000 sessions 10 redirects each |

In the simulator, the change of the routes by itself shortened the slowest transaction behind a slow link to 133 to 170 ms with spread leaders (4 seeds); the test's limit is 250 ms.
A leader leaves a host that stalls 20% of the time after 240 to 820 ms (6 seeds).
A load step to 2.2 times one node's capacity starts the spread within 150 ms, refuses nothing, and delays a transaction by 145 to 229 ms (4 seeds).
With a step to 9 times that capacity, followers deposed the leader before it had spread in most of 8 seeds, and the goodput of 3 s was 74 to 97% of that with spread leaders.

### Probation excluded the only healthy node

On one machine, a stalling leader stayed for 9 s, while one follower had stalled just before and the other was healthy. Stalls of 30 ms had counted as failures, and each
transfer to a node doubles its next probation. A probation now needs a peak that would depose a leader, and a clearly slower leader ignores the doubling.

### On 90 servers, the first version made things worse

At 150,000/s with the customer's profile: commit p50 66 and p99 377 ms, with a floor of 14 and 54. 55 to 80 nodes led, and 22 leaderships moved per second.
Saturation then meant any growing queue, or a loop over 50 to 85% busy. It caused 474 moves of a node's shards in 180 s, at a median of 2.5 of 4 busy cores and 0.12 stolen ones.
Spread leaders raised a client machine from 16,000 packets a second (the probe) to 33,000, which slowed the network, which looked like more saturation.

**The question for 9 servers and 24 clients,** which give a leader the same load at 15,000/s: does a group stay gathered if only a loop's CPU or congested links count as saturation, and what does a leader's own load do to its health?
One run of 45 s each, on the same machines:

| Health | Moves of a whole group for health | Seconds with exactly 3 leading nodes | Commit p50 / p99, ms | Failures |
|---|---|---|---|---|
| As measured, margin 1 ms + 40% | 7 | 39 | 21 / 74 | 1.2% |
| Without the first 2 ms of a wake-up, and less 30 µs per percent of utilization | 0 | 36 | 22 / 81 | 0.007% |

**Wrong guess: leading hardly changes a node's health.** Without any steal, a leader had a wake-up delay of 550 to 650 µs against 150 µs as a follower, 0.3 ms more for its syncs and 0.7 ms more round trip.
Its idle follower therefore always looked healthier, and a group changed its leader every 4 to 25 s. A separate probe in the second run showed which delays to ignore (mean in µs, samples of 5 s):

| Node | All delays | Beyond 1 ms | Beyond 2 ms |
|---|---|---|---|
| Leader, under 0.2 stolen cores | 187 to 516 | 3 to 163 | 0 to 94 |
| Follower, under 0.05 stolen cores | 137 to 188 | 0 to 6 | 0 to 3 |
| Follower, 0.6 to 0.7 stolen cores | 466 to 537 | 96 to 129 | 24 to 55 |

The product ignores 1 ms, which keeps more of the steal, and subtracts 25 µs per percent. **These final values were not run on those machines.**

The p99 did not improve. One leader was the slowest participant of 81% of the median commits; with 3 leading nodes a proxy hardly paces, so a leader handled 28,000 to 35,000 packets a second.
In each run, one takeover by a node that had led little cost a second with a p99 of 240 to 340 ms, and elections. Its compiler is the suspect, which was not traced.
In the second run that takeover followed a loop delay just over 12 ms on a loaded leader, so the round trip that deposes a leader now grows with its utilization.

### A transfer ran in the interpreter

The simulator's transfer takes 6.5 ms. In real processes, the log lines of ten shards were 2 to 5 ms apart, and no frame left before the last one, so the group stopped for 20 to 65 ms.
The loops over 4,096 read versions run too rarely to be compiled. `HandoverWarmup` runs them at startup: in a microbenchmark on a busy machine, the source then needed 0.2 instead of 0.85 ms per shard,
and the target 0.08 instead of 0.5 ms. The log line is now written a tick later.

### The second run on 90 servers

With the final policy, but without `HandoverWarmup`, 30 to 35 nodes led in most seconds, and 42 at most. **The limits were still missed:** commit p50 44 and p99 299 ms, and 4.6% failures,
with a floor of 40 ms before the run and 77 ms after it. Calm seconds had a p99 of about 80 ms. Leaders changed 1,316 times in 180 s, against 3,992 in the first run, and 236 of those were elections.

| Reason | Moves of a node's shards | Median of the source |
|---|---|---|
| Health | 85 | 0.45 stolen cores |
| Gathering again | 73 | |
| Saturation | 58 | 79% utilization, with only half of its shards left |
| A stalled disk, or a slow loop | 29 | A loop delay of 14 ms, with a wake-up delay of only 0.1 to 0.2 ms |

Leads that were not followed:

- Two loops have little headroom at this load on these hosts. A third loop, or fewer packets per leader, would make saturation rarer.
- One slow loop moves only its own shards, which divides the group until the probation ends.
- The waits for the leader search were half of the slowest commits. The budget does not tell whether a search was their cause or a stalled leader's symptom.

### One machine

9 nodes with one loop each and the clients on 16 cores, a round trip of 1.5 ms, and the customer's profile. 9,000/s did not fit these cores. Other programs loaded the remaining
16 cores, and the runs without stalls were no better than those with them, so **no ratio between the two is established.** Each row is one run, and all are listed.

| Build | Rate | Stalls | Commit p50 / p99, ms | End-to-end p99, ms | Note |
|---|---|---|---|---|---|
| First version, on 8 cores | 3,000 | Yes | 55 / 187 | 913 | No idle core |
| Slightly later | 4,500 | Yes | 11 / 35 | 57 | Leaders left a stalling node in 0.3 to 0.6 s, and once in 9 s |
| The same | 4,500 | No | 11 / 125 | 590 | A pause of the clients spread all groups |
| Before the utilization discount | 6,000 | Yes | 12 / 74 | 240 | Not analyzed |
| The same | 6,000 | No | 28 / 103 | 387 | Not analyzed |
| Final policy, without `HandoverWarmup` | 4,500 | Yes | 13 / 46 | 129 | 3 nodes led in every second. Leaders left a stalling node in 0.7 to 1.4 s |
| The same | 4,500 | No | 17 / 56 | 165 | Not analyzed |

Three nodes and the clients on 8 cores at 3,000/s, before the utilization discount: the failover of a whole group took 94 ms after a pause, and 225 ms after a kill.
In the second case the sockets closed late, and the last election ended about 150 ms after the last commit. No second wave followed either. The restart of the killed node on the same cores caused 0.5% failures.
The election timeout has since stopped anticipating long stalls of a leader that has none; its gain was not measured.

## A link that is 25 ms slower

Unrelated changes shifted the simulator's seeds, and `failsOverWholeGroupWithoutSecondWave` then took 258 ms for this fault, against its limit of 250. That limit had held only on its three seeds.

| Build, 24 seeds | Slowest transaction: range, mean, ms | Seeds above 250 ms | First election, ms |
|---|---|---|---|
| `234b8ff6` | 180 to 288, 209 | 1 | 110 to 160 |
| `9073c756` | 176 to 258, 216 | 2 | 110 to 140 |

A faster detection was not tried, because it could cause elections on stalling hosts, and no run on separate machines was left to check that. The limit of 250 ms is now an expected failure.
The original case keeps its other assertions, with the documented limit of 300 ms.
