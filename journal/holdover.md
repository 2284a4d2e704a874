# Real-time order without the reference

## The problem

A node that was not synchronized could commit below an acknowledged version, and a recorded check under faults exempted 14.7% of its attempts for that. [The earlier argument](fresh-snapshots.md#the-order-of-commits) called that unavoidable in a partition.
It is not: two groups with correct raw clocks need no message to keep the order, only a wait that grows with their drift.

## Why nodes were not synchronized

Three runs of that check, of 180 s each, with a build that logs the state of each node's bounds. Two had six nodes, and one had seven nodes and five replicas. Other jobs saturated the machine.

| State | Node-seconds | Longest period | Attempts that overlap a vote or read in that state |
|---|---|---|---|
| Waits for its first sample, and serves nothing | 14, 10, 112 | 11 s | None, but the check exempts them |
| The lease has ended; the upper bound is known, and at most 34 ms above the lower one | 122, 113, 94 | 21 s | 15.4%, 5.0%, 5.6% |
| Restarted, and serves from the lower bound of such a peer | 104, 73, 13 | 17 s | 8.0%, 1.6%, 0 |
| Bounds over 250 ms apart | 0, 1, 2 | 2 s | 0 |

In the four long periods that I traced, the metadata shard had no leader for 13 to 24 s. A restarted reference then waited up to 4 s for leases that had long expired, and twice stepped by 250 ms, although three running nodes had bounds.

## Options

| Option | Verdict |
|---|---|
| An unsynchronized leader asks all shards before each vote | Not built. A data shard was unavailable during 41%, 68% and 71% of the logged votes and reads, and it cannot work in a partition |
| Leaders refuse without a lease | Commits are promised to continue without the metadata shard |
| A lease of 30 s | A restart of all nodes beside a dead one would take 30 s, or break leases without a warning |
| Holdover: use the upper bound after its lease | Chosen. It changes no format, and no synchronized node's selection of versions |

## The argument

A result is acknowledged below some lower bound, and a later version is at least an upper bound. So the order holds while no lower bound passes an upper bound.

1. Raw clocks err by at most 150 ppm. Nodes extend lower bounds at -500 ppm and upper ones at +500 ppm, and the reference steers by at most 200 ppm. So neither drift nor steering closes a gap, however old the bound is. Passing a bound on only widens it.
2. A new reference starts with its own interval, which moves no bound. Without a lease, that interval must be of the last epoch in the log, because another may have ended with a step.
3. It later narrows the interval to its upper end. That needs a committed grant from after all earlier leases, so it happens at most once per lease. A bound in holdover has gained 4 ms for each lease since its grant, and so stays above narrowings of up to 4 ms.
4. Every other change is a step, and counts in `cluster_time_steps`.

Step 1 does not cover a deposed reference that still steers one way while its successor steers the other. That gap, of at most 700 ppm until the old one steps down, is older than holdover. A seed later showed it, and [it is closed](bugs/deposed-reference-drifted.md).

## What remains

| Case | Why it stays |
|---|---|
| The bounds are 60 ms apart | A group that hears nothing cannot tell correct clocks from ones that drift by 150 ppm, so the wait of a correct answer has no limit. The limit itself is a choice: it covers the periods above, and commits regain their old latency within a minute |
| A group restarts, and reaches no node with bounds | Its disks and wall clocks are the same after any outage during which the wall clocks were set back by its length |
| A step while a group is cut off | That group gets the same messages with and without it, and the reference cannot wait for a group that may be dead |
| A restarted group continues from wall clocks that lead by over 20 ms, and reaches only some nodes | It is a step that nothing counts. [Later attempts](bugs/restarted-group-leads.md) at a shorter reach failed: followers adopt the times that this group logs, so each bound in messages and logs would need its origin. A margin of 1 s would make that group misorder its own commits far more often |
| A narrowing by over 4 ms while a group is cut off | **Not impossible.** The reference could narrow by 4 ms per lease. But synchronized nodes would then wait for 40 s after inheriting 40 ms, also if no node is cut off |
| Wrong raw clocks | [As before](fresh-snapshots.md#the-order-of-commits) |

## Results

The same seeds before and after; a seed fixes the faults, but not their timing. `status` reports holdover as not synchronized, since a step may be unknown to the node. So the check's own exemption, which follows `status` with a margin of 1 s, hardly changes.
An attempt is *at risk* if it overlaps a vote or read without an upper bound, or with one from before a step. Before the change, that was each one of an unsynchronized node.

| Faults | Exempt by `status`, before | After | At risk, before | After | Violations without any exemption, before | After |
|---|---|---|---|---|---|---|
| Random, as above | 27.8%, 15.6%, 20.8% | 19.3%, 14.5%, 12.1% | 15.6%, 6.5%, 5.8% | 0.6%, 0, 0.8% | 0, 0, 0 | 0, 0, 0 |
| Two groups are cut apart for 22 s at a time | 57.7%, 55.2% | 58.3%, 59.8% | 51.4%, 45.4% | 15.1%, 19.0% | 2, 2 | 0, 0 |

In both runs of the second row, the saturated machine caused failovers of the reference at the start of the first partition, with 5 and 21 ms to narrow. The runs completed 12,941 and 11,656 attempts before, and 11,551 and 11,818 after.
All processes shared one raw clock, so only the simulator tests drift.

An independent tester then cut off a group whose hot key got 45 updates a second. It committed 25 falling to 12 a second, with 375 refused calls, and all 45 before the change.
Each holder's read waits for the previous write's version, so **one key commits at most once per width**; that is the price of the order. The wait also outlasted the intents, so holders lost their turns and aborted.
On a node that is not synchronized, an intent now includes that wait; `ClusterTimeTest.updatesAHotKeyWithoutAbortsInHoldover` fails without that. One rerun had up to 9 repeated attempts in 2 s instead of 48, but its rate still fell from 22 to 10 a second between 12 and 28 s.
That is about half of one commit per wait, which the simulator reaches; I did not find the cause of the difference. Without holdover the same script gets versions out of order, which is worse.

## Do the checks notice?

`ClusterTimeChecker` compares all nodes' bounds every 5 ms. 500 seeds from 92,000,000 passed. In them, 45% of the polls with an unsynchronized leader were in holdover and so no longer exempt; seeds with wrong raw clocks are included.
One of 150 further seeds showed [an older gap](bugs/epoch-below-risen-lower-bound.md) of 0.4 ms.

| Disabled | Failing scripted cases, of 4 | Failing seeds with outages of the reference, of 40 |
|---|---|---|
| Holdover | 4 | Not run |
| The gain of 4 ms per lease | 1 | 0 |
| Adoption of a peer's bound | 1 | Not run |
| The inherited uncertainty of a reference in holdover | Not run | 10 |

## Other leads

| Lead | Result |
|---|---|
| `ClockErrorTest.followsNoJumpOfBothClocksOfOneNode` ran 262 ms ahead with another seed | 19 of 60 seeds led by 244 to 274 ms, before and after this change. The test's jump can hit the first reference before any other node has a sample. No bound is left then, so the time restarts 250 ms above a survey, as designed. With the jump 1 s later, 0 of 60 led |
| A restarted group lags if the cluster time leads the wall clocks | Not built. A stored lead changes the format of each shard. After a correction of very late wall clocks during the outage, it would move the time ahead by years, for good. The reference therefore limits its lead to a minute, and so the lag would remain after any longer outage |
| `SnapshotFreshness.FIRST_READ` trusts the cluster time | It gains the same cases as commits. Only a message from each other shard could replace the time, and that is the default snapshot |
