# Compilation at startup and after a failover

## Problem

A node needed 7 to 17 CPU-seconds of compilation. A cold cluster that is offered more than its unoptimized code can do starves its compilers, and stays overloaded.
A follower is in that state when it first leads.

## Method

The three nodes of one run get different JVM options and equal shards, so they share the machine's noise. Figures are single runs. "Small" is one loop per node on an 8-core virtual machine at 9,000 to
12,000/s, partly with an overloaded client. "Large" is 5 loops per node on 16 cores at 50,000/s.

| Option | A loop's CPU, small; large | Compiler's CPU | Verdict |
|---|---|---|---|
| `FreqInlineSize=120`, `InlineSmallCode=1000` | +2%; +1% | 12.7 to 7.6 s; 7.4 to 4.4 s | Chosen |
| No uncommon traps (`PerMethodTrapLimit=0`) | +6%; +7% | A further quarter less, and about 60 traps instead of 500 | Too slow in the steady state |
| One trap per method | 0 on a busy machine | Unchanged | No gain |
| Allocation prefetch of 6 lines at 512 bytes, with `prefetchw` | -1% | | Within the noise |
| Huge pages for `malloc`; `UseAVX=2`; no compact headers | +1 to +3% each | | No gain |
| An ahead-of-time cache with profiles | Not tried | | It needs a training run for each build and JDK, which a first `cluster start` would wait for |

## A cold cluster

3 nodes with 5 loops on 16 cores, clients on 16 others, 39,000/s for 5 s after the default 6 s of load. The first two runs had CPU steal, so the table overstates the gain.

| Nodes | Start | Commits/s | Commit p99 | End-to-end p99 |
|---|---|---|---|---|
| Growing heap | 1.9 s | 30,570 | 79 ms | 1,020 ms |
| Pre-touched heap | 3.4 s | 34,953 | 85 ms | 1,020 ms |
| Also less inlining, in the clients too, and 4 collector threads | 2.4 s | 39,000 | 25 ms | 58 ms |
| Also the server's warm-up of 3 s | 6.1 s | 38,992 | 33 ms | 81 ms |

So `cluster start` still skips the server's warm-up. The margin is small: in each run, the 2 s before the measurement still had an end-to-end p99 of 1 s.

## A follower's leader code

The guess that the warm-up compiled the leader's code was wrong. HotSpot raises its thresholds while its queue is long, and drops a queued method that has not run for 50 ms, so the end of the warm-up
emptied the queue. The table counts the C2 methods of `request`, `shard.leader` and `shard.concurrency` in a 4-core follower, on a busy machine. The leader of these runs had 165 to 183.

| Compared in one run | Methods | Compiler's CPU in 6 s after the leader's death |
|---|---|---|
| Defaults; the queue is kept, and the thresholds are constant | 74; 152 | 1.68; 1.19 s |
| The queue is kept; also constant thresholds | 139; 187 | 0.97; 0.59 s |
| With both: 16 threads of equal transactions; 48 threads of varied ones | 136; 180, and 92; 135 | 1.37; 1.13 s, and 1.35; 1.22 s |
| A warm-up of 10 s: defaults; both options | 161; 196 | 0.91; 0.67 s |

Rows 1, 3 and 4 also raised `Tier3DelayOn`, which was not kept. The default stays at 3 s, because a longer warm-up delays each recovery.
A takeover still compiles: about 200 traps followed the earlier warm-up under real load, spread over 100 methods. With 2 cores per node, a takeover at 5,000/s overloaded the successors for 4 s or more
in all variants before these two options. That run was not repeated with them.

## Pinning

At 50,000/s, a node's loops used 58.2 to 59.5 µs per commit in three runs on 16 shared cores, 53.8 with 5 cores per node, and 55.6 with one core per loop. The clients, which did not change, used 77 to 79, 72 and 77 µs,
so part of that is drift. Pinning was not adopted: it was not tried near saturation, and a node with more leaders or a compaction could not use its neighbors' idle cores.

## The first conflicts and the first overload

The first backlog reaches branches that C2 has never seen: waits, rejections, intent queues, refusals. In one run it caused about 100 deoptimizations on each node within
two seconds, and an end-to-end p99 of 1.7 s. The warm-up's 48 threads on 20,000 keys seldom got there, and a benchmark's temporary cluster had no warm-up at all.

The warm-up now also updates four contended keys, with retries, abandoned intents and counters, and starts a burst of 2,000 transactions. A benchmark that has a warm-up of its own
starts its nodes with it, as they start by default. One run of 42 s at 7,000/s, with a burst of 25,000/s, in which each node had another warm-up:

| Warm-up | Deoptimizations of C2 code | Of those, in the 2 s of the first backlog | Compilers' CPU |
|---|---:|---:|---:|
| None | 393 | 134 | 8.1 s |
| The previous one | 147 | 59 | 5.4 s |
| With conflicts and a burst | 112 | 28 | 4.6 s |

The later burst still caused about 18 on each node, in long intent queues and reply backlogs. The nodes of one run share their transactions, so the run does not show the gain in latency.

## A takeover

On 4-core machines, the successor's compilers used 1.3 to 1.9 cores for 1 to 2 s after about 100 deoptimizations. Its loops got half a core each, so its backlog stayed, and the leadership moved on.
The traps were spread over some 50 methods, from elections to Netty's allocator, which no warm-up would all reach.

**Wrong guess: traps are the only cause.** Without any, a takeover still started 400 compilations by C2. The warm-up had not finished. Of 335 methods that C2 compiled in one takeover, a server on 4 cores had compiled:

| Warm-up | Methods | Start of the process to its listener |
|---|---:|---:|
| 3 s, one loop, all rows in the cache and the write buffers | 196 | 6.7 s |
| 3 s, two loops, evictions, lookups in RocksDB and a preload | 133 | 7.9 s |
| The same without tier 2 (`Tier3DelayOn`); also with lower thresholds for C2 | 157; 211 | 9.8; 9.0 s |
| 6 s; without tier 2; also with lower thresholds | 234; **253**; 250 | 13.3; **13.5**; 11.8 s |
| 10 s | 263 | 15.2 s |

One node led 10 shards at 5,000/s and was killed. Its two successors had 3 cores each. The three warm-ups shared 6 cores, so 14 s here resemble 6 s on 4 cores. Single runs on a busy machine:

| Warm-up | Traps | Deoptimizations in 3 s | Compilers' CPU in 4 s | Commit p99 of the second of the kill, and of the next two, ms |
|---|---|---:|---:|---|
| 3 s, the previous one | Default | 153 | 6.6 s | 266, 283, 162 |
| 3 s | Default | 147 | 7.1 s | 245, 120, 115 |
| 3 s | None | 22 | 3.8 s | 336, 299, 141 |
| 14 s, without tier 2 | Default | 105 | 2.5 s | 250, 94, at most 35 |
| **14 s, without tier 2** | **None** | 6 | 1.5 s | 218, 25, 24 |

So the warm-up now lasts 6 s, and each restart takes about 5 s longer. Code without traps is slower: in one run at 8,000/s, the loops of such a node used 190 and 197 µs per commit in the two halves,
and those of its peer 170 and 180. A server therefore compiles without traps only on at most 8 cores. On more, the compilers are assumed to find idle ones; a takeover there was not measured.

`-XX:CompilerThreadPriority` does nothing without `-XX:ThreadPriorityPolicy=1`, which prints a warning for other users than root. A nice value would also slow the warm-up, and
[did not protect waking threads](latency-spikes.md#cpu-only-sched_idle-helps).
