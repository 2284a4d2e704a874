# The cost of an almost idle blocking session

## Problem

A reservation cost the client 85 µs in a busy asynchronous session, and 700 µs with one blocking session per 75 transactions/s.
`bench reservation --sessions N --blocking` reproduces the second case, with all checks.

The figures of the next two sections are single runs of 12 s on a 32-core machine with a load average of 60 to 140 from other work: 3 nodes with 2 loops, 12 shards,
200,000 keys, `--skew 0`, and 20 or 40 sessions in one process. Only counts and shares are given, and even those vary with that load. None of those changes was timed.

## Where the time goes

| Share of the client's CPU, before the changes | |
|---|---|
| Waiting in `epoll`, and waking from it | 23% |
| Socket writes | 22% |
| Socket reads and replies | 19% |
| Carriers of virtual threads | 21%, of which 8% ran a virtual thread |
| All system calls, which overlap with the above | 63% |

A commit took 13 context switches. I had expected handoffs for `begin` and for buffered writes, and a timer per blocking call. There were none: a transaction
passes to the loop once for its reads and once for its commit.

## First changes

| Change | Own gain |
|---|---|
| The router's timer expires when a route is due, and is cancelled with the last reply. It ran every 5 ms | A request that takes 15 ms runs no timer instead of 4 (`ShardRouterTest`) |
| A load generator has one carrier thread | 3.5 instead of 12 `futex` calls per commit. This makes the benchmark cheaper, not the client |
| Sorted arrays instead of maps group keys by shard; a blocking call waits for the internal future; lists are encoded without an iterator | Not isolated. The removed sites had about 7% of 22.7 KB; with the new transport, the total was 22.3 KB |

| Per commit, in the process of the sessions | Before | After, with one socket per node | After, through the proxy |
|---|---|---|---|
| Context switches | 13.4 | 9.8 | 6.7 |
| System calls | 31 | 28 | 16 |

No method of the client or the router has over 2% of the remaining profile of such sessions.

## Wake-ups are the cost

A profile with kernel stacks, on an 8-core virtual machine with 60 sessions behind the proxy, gave 640 µs per commit. A commit woke the session's loop 4.5 times.

| Unit cost there | µs |
|---|---|
| A wait in `epoll` with its wake-up, two thirds of it in `finish_task_switch` | 21 to 37, less on busier cores |
| A socket write that wakes a thread | About 20 |
| A read of the proxy | 4 to 6 |
| All Java code of a session, per commit | About 80, on cold caches |

A commit needs two wake-ups of the loop, up to three of its caller, and five packets. That is about 150 µs before any Java code, so 78,000/s on 16 such cores is out of reach.

Eight cores cannot hold a cluster and enough sessions. So these runs use scripted nodes on one core, which answer in unaligned rounds of 4 ms, and 160 sessions at 12,000/s
with the proxy on the other seven. Each is one sample of 5 s. Equal runs differ by up to 15%, and by more across rows.

| Change | Own gain, per commit |
|---|---|
| The caller runs its operation and writes the socket while the loop waits (`LockingIoHandler`), and the proxy writes once per phase (`PhaseTracker`). Timed together | Virtual threads: 2.2 instead of 3.7 wake-ups of the loop, and 314 instead of 345 µs. Platform threads, on saturated cores: 457 instead of 468 µs, and a p99 of 62 instead of 126 ms |
| A Unix domain socket to the proxy | 365 and 393 instead of 433 and 405 µs. A write and a read on cold caches take 6.7 instead of 11.8 µs |
| The pacer ignores fewer than 48 pending requests | Its pauses were 4.5% of the context switches. The time was within the noise |
| One read buffer per loop | Sessions: 242, 240, 228, 352 and 314 instead of 242, 254, 240, 372 and 269 µs. The allocator had 1.3% of both profiles |

No application code runs under the loop's lock: a session with an open asynchronous call queues its operations, and a result listener is always called on the loop.
A timer of the caller would still wake the loop. So the loop limits its waits to the shortest delay of such a timer, until one of those waits expires.

The Unix socket is explicit. A proxy could announce an abstract one, but sessions would then bypass firewall rules and port forwarders.

## Searches and timers

The replies of one phase have equal latencies, which erased the estimated deviation, so each slower phase caused a search. The deviation now falls at most once per ms.
The sweep timer expires when a search is due instead of every 5 ms, and replies postpone it.

| Mean of the scripted nodes' exponential delay | Search requests per commit | Wake-ups of the loop per commit |
|---|---|---|
| 5 ms | 0.09 instead of 0.17 | 4.0 instead of 4.3 |
| 30 ms | 0.02 instead of 0.10 | 4.0 instead of 4.3 |

The CPU time stayed within the noise, so the guess that searches cause the collapse was not confirmed. In a collapsed process, sweeps had 1.6% of the profile, and the
former admission queue's timer 5.7%.

Exact timers had once raised a case of `FailoverTest` to 265 ms. The cause was in the node: a relayed request kept waiting for the former leader after the election.

Counting the causes of wake-ups revealed a bug: the first `PhaseTracker` assumed growing request ids, and a map request has the maximum. One probe during the warm-up ended a
session's merging, which affects all figures above. With that fix, the timers and the read buffer, a commit has 2.0 wake-ups instead of 3.4 and 2.3, and costs 322 and 269 instead of 377 and 343 µs.
Against `23550dbc`, in one pair each, that is 269 instead of 316 µs with virtual threads, and 331 instead of 410 µs with platform threads at 9,000/s.

## A cold start

On 32 cores, 400 sessions in 12 processes committed under 3,000 of 30,000/s for 30 s. Each process compiles the same code, and its compiler competes with all
runnable loops. One process with two or three carriers costs the same per commit as three with one (219 and 239 against 241 µs), so `bench` now starts one per
15,000/s, and raises the rate quadratically. Neither effect was isolated. On 8 cores, 10,000/s still collapsed at the end of the ramp, with the former admission queues in the sessions.
With admission in the nodes, 400 sessions kept the limits at 30,000/s on 32 cores, at 347 µs (`de78d26f`, one run).

## A busy asynchronous session

At 9,000/s, its loop takes 93 µs per commit and is 84% busy, and the generator's thread takes 34 µs. The profile is flat: the first access to each object of a phase is a cache miss, and no method has 6%.
Nothing was changed for it. `bench` may now use three quarters of the client cores for processes, so that 80,000/s get ten instead of eight.

## The caller runs the loop

After the inline path was [removed](client-thread-confinement.md), a commit took 7.8 context switches: four of the session's thread, two of the caller, and those of the generator and the proxy.

**Roofline.** A session must write three times (reads, prepares, decision), and wait and read twice. That is 7 system calls and 2 context switches. The proxy must read three times and write twice,
and shares its other calls. On a virtual thread, the JDK adds about 4 calls to each wait, but its poller and the carriers share their wake-ups between sessions.

**Design.** Blocking callers take turns at running the loop and at waiting in a JDK selector (`LoopThreads`). Netty's epoll would block a carrier. Overlapping calls still cost one handoff each.

| Attempt | Result |
|---|---|
| A timed wait on a virtual thread | Not built: the JDK's source signals its delay scheduler for each timeout and each cancellation |
| The background thread checks timers every 25 ms, and exactly if one is near | 0.70 switches and 76 µs per commit, under the profiler |
| Every 100 ms while calls overlap, since they run the timers too | 0.20 switches and 18 µs. If all virtual callers are stuck, a search is up to 100 ms late |
| The background thread paces from 48 pending requests | With 300 shards and a commit of 30 ms, that was common: 1.15 switches and 132 µs. Callers now leave the loop only at 256 |
| A virtual poller keeps its role | Without a carrier it starved platform callers for seconds. The background thread now moves the channels to a new selector, and the roles have a spin lock |

**Result.** 3 nodes on 3 cores with data in memory, and 60 sessions at 4,500/s with their proxy on 5 cores of a machine with a load average above 80. `--no-hints --skew 0`, runs of 8 to 10 s.
Each build used its own `bench`. The figures include the proxy's changes in `multiplexing.md`, and the generator's thread, which takes 34 to 49 µs.

| Per commit, in the order of the runs | `1d19ed9e` | `678d0f45` | `678d0f45` | `7ce3c7d9` | `678d0f45` |
|---|---|---|---|---|---|
| Client CPU, µs | 421 | 637 | 681 | 481 | 607 |
| Context switches | 3.2 | 8.8 | 7.9 | 2.5 | 9.0 |
| Commit p50 / p99, ms | 6.3 / 17 | 5.8 / 35 | 7.8 / 38 | 8.4 / 18 | 6.4 / 42 |

That is about 0.7 times the release, from only two runs of the new code, and misses the aim of 0.6. The guess that wake-ups were most of the cost was half right. The proxy takes 150 to 160 µs, 60% of it in the
kernel, and the session's Java code about 150 µs, with no method above 2%.

**On Java 17 it gained no CPU.** 40 processes with one session each, platform threads, C1 only, 75/s each through one proxy, one pair of runs: 1,329 + 146 µs for sessions and proxy, against 1,299 + 125 µs,
and 6.3 against 7.9 switches. One such process on the loaded machine had 5.2 instead of 8.6 voluntary switches, and 1,014 instead of 1,168 µs outside its generator. The probable cause is that each process runs its
own copy of the code on cold caches; it was not profiled. An earlier pair with both compilers overloaded the cores, and lost processes in both builds.

**Asynchronous callers** cost 109 and 149 µs against the release's 118 and 121 µs, in alternating runs of 7 s at 10,000/s. That misses 0.6 too. Their profile is as flat as before.

## Rejected

- **A connection's first frame of an iteration skips its queue**, so that all frames use one cached buffer. It cost 426 against 433 and 405 µs.
- **The generator wakes at most every 0.5 ms.** That saves 7 µs of the benchmark, and none of the client.
- **Decisions wait for the session's next packet.** That packet is 13 ms away on average, and the keys stay held until then. The proxy merges decisions with
  the requests of other sessions instead.
- **Sessions share a loop thread.** The benchmark would gain, but a process with one session would not.

## A session that lost its channels

`SessionIoLoopTest` hung once with three virtual callers on a busy machine. The probable cause comes from reading: a replaced poller could close the old selector before the channels had
moved. Their keys were then cancelled, and the move skipped them. A registration now keeps its own interest set. No test forces that order yet.

## Alternating runs on 32 cores

`678d0f45` against `7090a3db`, three runs each of 12 and 15 s, with each build's own `bench`. The newer one also runs the nodes' warm-up. No run had a failure or a violation.

| Run | Build | Server CPU, µs | Client CPU, µs | Commit p99, ms | End-to-end p99, ms |
|---|---|---|---|---|---|
| 24,000/s, `--sessions 320 --blocking --proxy --no-hints` | `678d0f45` | 368, 347, 363 | 480, 459, 481 | 31, 17, 29 | 73, 38, 63 |
| | `7090a3db` | 272, 279, 275 | 264, 266, 271 | 16, 15, 31 | 37, 33, **115** |
| 6,000/s, `--loops 2 --round-trip-ms 1.5` | `678d0f45` | 631, 585, 595 | 129, 116, 119 | 10.5, 9.7, 9.7 | 22, 20, 20 |
| | `7090a3db` | 286, 291, 315 | 100, 100, 107 | 11.8, 11.7, 12.0 | 25, 25, 25 |
