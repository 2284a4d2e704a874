# The signals of admission and saturation

**Problem.** Independent testers showed three failures of one kind: [a disk stall](bugs/disk-stall-counted-as-overload.md) and [the queues of hot keys](bugs/key-queues-throttled-other-keys.md) counted as overload,
and [a real overload did not](bugs/preempted-leader-did-not-spread.md). The rule is that a limiter counts only work that uses the resource which it protects.

## Every signal

| Signal | It measures | It decides | Verdict |
|---|---|---|---|
| A loop's iteration time and oldest queued request, less the time in which its thread did not run | The wait for the loop | The threshold `LOOP`, and `PROXY` in a proxy | Kept |
| The median latency of small prepares above the unloaded one, capped by Little's law | The wait for replication | The threshold `LOG` | Kept |
| The time since the last answered prepare | A stall, or a queue of which nothing has returned yet | It raises an existing threshold `LOG` | **It no longer starts one, or raises one in a loop that is full** |
| Running requests above 4,096 | The requests in flight, also cold reads | The threshold `LOG`, and refusals at 8,192 | Kept, **without the reads in the queues of intents** |
| That count, while hardly any request or no prepare is answered | A stall | The threshold `STALL` | **New.** It has no state |
| The proven rate | Whether the load has risen | The strict or the tolerant target | Kept |
| Unanswered bytes | Memory | Refusals | Kept, with the queues of intents |
| A loop's CPU time above 90 or 95% of 40 ms | Its CPU, on a core of its own | Spreading, if the load has risen | Kept |
| A delay or threshold of the *log*, which chose the lower of these two | Nothing about the CPU | | **Deleted** |
| Under 10% idle time for about 200 ms | Its CPU, on a shared core | The same, from 3 s after it gained a shard | **New** |
| The utilization of 1 s above 70 to 90% | Its CPU, without steal | Spreading | Kept. **A loop has no idle time while its own threshold refuses transactions** |
| A request rate 1.5 times that of 3 s | A load step, as opposed to a backlog | Guards both fast rules | Kept |
| Entries slower than pings on all links for 500 ms | The links | Spreading | Kept |
| Session: the lateness of a timer, or of a new virtual thread | Its CPU | The window of calls | Kept |
| Session: the latency of its fastest commits, on more than one shard | A queue in the proxy or on all nodes | The window | Kept, though it is an inference: see Open |
| Session: arrivals above the served rate; a rising count of open calls | An excess | Shedding | Kept, **without the calls that wait for `STALL`** |
| Session: a closed window without a request for 100 ms | Calls that wait for the application | Doubles the window | Kept |

Reads that wait for a vote that is not yet overdue still count as running. Their wait ends within one commit.

## A stall

**Wrong guess: the count of running requests is only a poor estimate of the log's delay.** The first version counted just the reads that wait for the state store, and left a stalled log to the hard bound.
The node then refused 95,000 reads in one stall, which their sessions repeated, and all transactions resumed together. The count limits the transactions in flight, and with them the conflicts.

`TRIGGER=follower-disk`: three nodes on one core each, one stopped, and two stalls of 2 s. Other programs kept the machine's other cores busy. Each figure is one run.

| Build | Rate | Refused | Commit p99 of the worst second after a stall, ms | Seconds from its end to a median under 50 ms |
|---|---|---|---|---|
| `59f784d2` | 2,500/s | 53 | 211 | 3, 3 |
| Only lookups count | 2,500/s | 153 | 1,435 | 6, 3 |
| `59f784d2`, twice | 3,200/s | 3,419; 4,101 | 822; 1,015 | 5, 3; 4, 4 |
| `STALL`, detected by all replies alone | 3,200/s | 0 | 265 | 3, 3 |
| **`STALL`, also by unanswered prepares** | 3,200/s | 0 | 261 | 2, 4 |

The tester's rate of 2,500/s did not show the bug on these cores, so the rate was raised. The first detection missed a leader that also held requests for shards without a leader, which count as answered.

A stalled loop refuses every new transaction, because a threshold admits a rate per session, and 2,000 sessions would still fill it. The threshold that it reports only paces their attempts, to about four a second.
The highest one would keep a session without a pending request waiting for over a second after the stall (reasoned). `STALL` uses the free value of a threshold's two lowest bits, so it needs no new format.

## Spreading

Simulated, with a fifth of each core taken, 25 sessions and 3 seeds. The step starts from 800 or 1,100 transactions a second, and one node serves about 2,900.

| Rule | To 3,000/s: spread after, ms | To 4,500/s: the same | Refused of 18,000 |
|---|---|---|---|
| Throttling counts as a lack of idle time | 1,800 to 2,000 | Not run | |
| Also 200 ms of ticks with under 5% idle time | 300 to 400 | 300 to 1,000 | 0 to 1,058 |
| **Also a mean of under 10%** | 200 to 300 | 200 to 500 | 0 to 31 |

**Wrong guess: the threshold is the missing signal.** In the first row, the leader had no idle time and no threshold, because the sessions held the backlog.

Any threshold as a reason to spread was rejected without a run. It outlasts its cause by about 600 ms, and [at full size](customer-peak.md) most servers had one during a collapse, which spread leaders would feed.
A guard of 1 s after a takeover was too short on real processes: a node spread 1.3 and 1.6 s after it had gathered. With 3 s, one still did after 3.2 s.

**Cost:** a shorter stall now spreads a leader on a shared core. Runs of 8 that spread after a pause of all clients, at a utilization of 61 and 73%:

| Pause, ms | 100 | 200 | 300 | 500 |
|---|---|---|---|---|
| Before | 0 | 0 | 2 | 6 |
| After | 0 | 0 | 7 | 6 |

## Open

On real processes with one core per node, a step from 3,000 to 8,000/s is at the capacity of all three nodes, and still fails many requests:

| Build | Seconds in which one node throttled with all shards | Failed of 96,000 |
|---|---|---|
| `59f784d2` | 4; 7; 6 | 25,011; 30,325; 22,417 |
| Only throttling counts, and only lookups are limited | 0 | 17,003 |
| A guard of 1 s; the leaders had spread before the step | 0 | 214 |
| **Final** | 0 | 15,850 |

- In the final run, the leaders spread in the step's first second, but the old leader also lost four shards by election. The other two nodes then gathered again, and one led ten shards for 7 s, just below its limit of utilization.
  The probable cause is that `LeaderSelection` ignores the saturation of a node on probation.
- Nearly all failures are the sessions' own. After the step, their windows held the goodput at 3,000/s for 2 s, with the busiest loop at 82%. The old build shows the same.

## A bulk load

256 writers of 10,000 keys each, with a timeout of 10 s, one run each. On 8 cores, all 768 transactions committed in 17 s. On 4 cores, 592 committed in 29 s, 131 were refused, 3 expired, and one outcome was unknown.
Those cores commit about 22 a second, so a writer waits 12 s: no admission can avoid the refusals, as [before](bugs/bulk-load-refused.md). Nothing was changed.

## Recoveries on saturated nodes

`SaturatedNodesTest` expects some seeds to exceed one resolution per three commits. A build that recorded which rule had set each resolved vote's deadline, seeds 1 to 40:

| Variant | Blocking votes | Inherited after an election | Older than the whole added delay | All resolutions | Aborts by recovery | Commits | Seeds above the limit |
|---|---|---|---|---|---|---|---|
| **Unchanged** | 949 | 635 | 681 | 2,290 | 39 | 13,479 | 4 |
| Blocking votes get the added delay | 12 | 672 | 313 | 1,029 | 9 | 13,329 | 2 |
| Inherited votes too | 7 | 0 | 203 | 333 | 2 | 13,811 | 1 |

Neither variant was adopted. They gain at most 2.5% of the commits and do not pass every seed, but after one late decision, a failover or a dead client could hold keys for up to 3 s longer.
`ShardRecoveryTest` scripts each of the three triggers: `keepsResolvingBlockingVotesEarlyAfterALateDecision`, `keepsResolvingInheritedVotesAtOnceAfterALateDecision` and `delaysResolutionAfterALateDecision`. The expected failure remains.
