# Cheap transfers, and leaders that follow health

**Problem.** By the design documents' probe, leaders on all of 90 servers have a commit p99 of 50 to 59 ms, and leaders on the healthiest of each three 18 to 22 ms.
That choice is stale after 15 to 30 s. A transfer took about 3.5 round trips and four syncs, dropped the row cache and the intents, and let recovery abort live transactions after 20 ms.

## The transfer

The rejected options were reasoned about, not built.

| Question | Choice | Rejected |
|---|---|---|
| The election | The source votes for the next term right behind its last entry. The candidate compares the logs | Serving before the new term's first entry commits: the redirected requests arrive only half a round trip earlier |
| When to vote early | Only after the target has answered within the last tick | Always: the transfer cannot be aborted then, and a slow disk makes that vote useless |
| A warm cache | Followers on separate machines apply rows to the cache, and preload it. The source also sends the keys in use | Sending the cache: hundreds of MB. Only the hot keys: half of the reads are uniform. Doing it on one machine too: a few cache misses per row, where CPU is the limit |
| Intents | The successor replays them as claims without a read | Copying the leases with their exemption, which would need a safety argument |
| Requests in flight | Redirected. The target holds a request that overtakes the transfer | Relaying them: the client must learn of the new leader anyway |

Simulated, with 1,000 transactions a second and a round trip of 2 ms (`TransferLoadTest`, 4 seeds): the slowest transaction took 25 to 30 ms during the transfer and 20 to 25 ms before, with no retry.

| Mutation | Failed seeds of 200 | Case of `TransferPhaseTest.keepsPromiseOfRead` |
|---|---|---|
| The read versions of keys in use are omitted | 18 | `getForUpdate` |
| Promises to intent owners are omitted | 4 | Not run |
| Those of ranges | 18 | `scan` |
| That of the shard | 0 | `enumerate` |
| A handover is used again in later terms | 6 | Not run |
| A handover is not bound to its term and index | 0 | `LATE` |
| A stopped leader leaves unapplied rows in the cache | 85 | Not run |
| A standby ignores deletes | 101 | Not run |
| A standby keeps a prefetched row that was overwritten meanwhile | 0 | None; `ReplicaCacheTest` fails |

The first mutation failed only 2 of 400 seeds until `PromiseChecker` examined votes instead of commits.

## The policy

- **The signal** is the wake-up delay of a thread that only sleeps. On 4 cores of a virtual machine it was 0.11 ms at 10 to 50% load, and 0.21 ms at 100%. A loop's own lateness follows its load.
- **No agreement protocol.** Each shard takes its best node, and a node's margin shrinks with its share of the leaderships. That one term gathers the shards and is the hysteresis.
- **Saturation** is projected from a loop's busy time and its share. The first version took 30% of a leader's load as fixed. On 30 separate servers at 50,000/s, a node reported saturation 2 s after its first takeover, and its group then stayed spread, partly on a node with a scheduling delay of 1.5 ms: commit p99 60 to 70 ms instead of 23. Its loops were evidently over 45% busy with a third of the shards, although other groups' leaders of all shards were 45 to 56% busy. The fixed part is now 60%, the average covers 2 s instead of 0.4 s, and spreading skips unhealthy nodes. In return, a group whose loops are 40 to 62% busy may overload one node for a few seconds at each trial.
- **One machine** is recognized by the addresses in the map, which `node wait` can evaluate too. Restored virtual machines could share a boot id.

Three processes on an 8-core virtual machine, 1,500 reservations a second for 45 s, one run each. One node after the other was stopped for 20% of 15 s, in stalls of up to 20 ms.

| Leaders | Commit p99, ms | End-to-end p90 / p99, ms | Commit p99 of the worst second, ms | Server CPU, µs |
|---|---|---|---|---|
| Preferred | 19.1 | 16.3 / 26.0 | 21.8 | 2,060 |
| By health | 7.6 | 6.2 / 19.5 | 44.5 | 1,297 |

The leaders left each stalling node within about 2 s. The worst second was that of a transfer, and its cause was not traced.

## Groups

Drains and replacements already kept the groups. Adding 30 nodes to 90 left 83 replica sets after 220 moves, so that about 51 nodes would lead. `GroupPlanner` leaves 40 after 210 moves.
It costs more where nodes come one at a time (399 moves against 264), or three leave different groups (77 against 30).

## Unplanned failover

The slowest transaction in ms when the leader of all 12 shards fails, at 1,000 a second, over 12 simulated seeds. No transaction failed.

| Kill | Pause | Receives nothing | Disk of 400 ms | Link +100 ms | Link +25 ms | Stalls of 50 ms |
|---|---|---|---|---|---|---|
| 30 to 42 | 87 to 106 | 109 to 119 | 116 to 132 | 91 to 197 | 178 to 285 | 175 to 218 |

The last three miss 150 ms. Reacting after two stalls instead of four took the last from 257 to 310 ms. With a slow link, late replies of the deposed leader kept one client from searching
for 340 ms, so followers now hold its search while their leader's round trip is slow (363 to 172 ms in that run).

## What failed

- The source checked the target again after its last proposal, which could exceed the window in every attempt. A leaving leader then never finished its move.
- When the target died, the third replica refused the source's pre-vote, because it still took the source for its live leader: 197 ms instead of 56.

## 30 servers

30 servers and 8 clients of 4 cores, 100 shards, 20 million keys, 50,000/s for 90 s after a warm-up of 50 s. One run each, on the same machines within 20 minutes.
The floor of these machines was not measured.

| Build | Commit p50 / p99, ms | End-to-end p99, ms | Failures | Elections and transfers |
|---|---|---|---|---|
| `1c0a4ca` | 16.9 / 70.7 | 166 | 0.23% | 37 |
| `5712d50` | 22.7 / 83.5 | 1,016 | 2.1% | 25 |
| `fc23a9e` | 15.6 / 41.0 | 105 | 0.20% | 46 |

In the first run, most groups gathered on a node with little steal, and the commit p99 was 23 ms at the full rate. Then one group took itself for saturated, and gave
shards to a node that lost 229 s to steal. The p99 stayed above 47 ms in every second. `fc23a9e` skips such a node. In its run, most seconds had 28 to 45 ms, and one
had 182 ms, which was not traced.

## All disks slow

With syncs of 400 ms on every disk, the first policy moved leaders without end. The simulator's default
settings keep preferred leaders, which hid it. Since `671ef28`, health moves no leader whose syncs exceed about 35 ms. With 25 to 100 ms on all disks, leaders still change up to three times in 30 s.

One transfer remained on an idle cluster. The mean delay of a slow disk falls between its syncs, so a leader in a sync reported 122 ms while its equally slow follower reported 37.
That looked like a stalled disk, and the transfer then needed slow syncs of its own. A loop now reports at least the delay of its last two syncs, which one stall does not raise.
