# Timers that end with their owner

## Problem

Each lost leadership kept its whole `ShardLeader` in the heap for three hours. The timer of the next idempotency pass referenced it, and the end of a term only set a
flag that the timer's task checked. An idle cluster with 1,000 shards ran out of heap. Three real nodes with 120 empty shards were paused in turn, six times:

| | Elections | Live heap of all nodes | `ShardLeader` objects at the end | Retained per election |
|---|---|---|---|---|
| `678d0f45` | 613 | 106 to 322 MiB | 706 | 360 KiB |
| With scopes and lazy tables | 559 | 58 to 61 MiB | 120 | 4 KiB |

Other owners had their own mixtures of flags and `cancel` calls. A closed router never cancelled its sweep timer, and the metadata shard kept its last `MapEditor`.

## The mechanism

| Option | Result |
|---|---|
| Cancel that one timer | Not built. The next long timer would repeat the bug |
| Timers hold their task through a weak reference | Not built. Whether a task runs would depend on the collector, which the simulator cannot repeat |
| A view of the loop that lists its timers | Chosen: `ScopedEventLoop`. It is an `EventLoop`, so a component needs no change to be covered |

Terms, replicas, row preloaders, outgoing snapshots and routers each own one. A session keeps its own list, because its timers must run at a close, so that no call hangs.
A node that restarts inside its process ends its loops, and with them all timers.

A timer is the node of an intrusive list, and replaces the lambda that checked the flag, so a leader allocates no further object. Scheduling and cancelling a timer on the Netty loop
took 85 to 87 ns with the flag and 103 to 106 ns with the scope (three alternating runs of 2 million, on a shared machine). A request that does not wait schedules no timer of its own on a leader.
`TimerReleaseTest` shows with weak references that Netty releases a cancelled task at once, also if another thread cancels it.

## The check

Counting a scope's timers proves nothing: the next leak will be a timer that bypasses the scope, or a field. So `LeakChecker` checks reachability. At the end of each seed it follows all references
from each node, pending timer and open connection, and fails with the path if a closed scope stays reachable for 10 simulated seconds. Requests in flight legitimately hold an ended term until their
timeout, so a timer that ends sooner than that is not reported.

It uses reflection, because `System.gc()` would stop all parallel seeds and give no path. It took 23 ms of the 1.5 s of CPU time per seed. It does not enter static fields, or JDK classes other than containers.

Each of these changes fails `LeakTest`: a `close` that cancels nothing, the idempotency timer on the plain loop, a `MapEditor` that is kept, and ended snapshots that are kept.

## The memory of a term

| Table | KiB | Allocated |
|---|---|---|
| Creation times of decided ids, which save lookups | 256 | At the first decision |
| Three `BucketMap`s: keys, attempts, intent owners | 57 | Each at its first entry |
| Read versions of keys and ranges | 60 | At the start, because a transfer fills them anyway |

Bytes allocated for one change of leader, in the test harness of a shard:

| | Before | After |
|---|---|---|
| Idle, election | 402,000 | 81,000 |
| Idle, transfer | 446,000 | 123,000 |
| Transfer and one commit | 450,000 | 429,000 |

The CPU time was between 16 and 180 µs in all cases, and too noisy on a shared machine to compare. At 11 changes a second, that is at most 0.2% of one core, so the tables of a busy shard are not pooled.
One filter of creation times per loop was rejected by calculation: with a queue delay of a second, far more new ids would need a lookup, just when the loop is overloaded.

## Other leaks

Three nodes, a proxy, an idle gateway and a client ran under load. Each of six rounds paused two nodes, killed and restarted the third, and added and removed a fourth. The client opened and closed about 20,000 sessions,
half of them through the proxy. Heap histograms after rounds 2 and 6 showed:

- The proxy, the gateway and the client did not grow by more than 24 KiB.
- The nodes had equal counts of leaders and replicas, and no more client connections. Their growth was mostly the pool of write buffers, which keeps its peak size.
- A leader kept one ended snapshot for each member that it had ever sent one to. This is fixed.
- A loop keeps the `Peer` and the `Witness` of each removed node until it restarts. These are a few dozen small objects per former peer, and were left, because they hold the evidence against old disks.
