# Restarting nodes within the latency limits

## Problem

A node already transferred its leaderships on SIGTERM, and the simulator showed no disturbance. The first run on real processes
(`bench reservation --fault rolling-restart`) missed every latency limit. The simulator has no JVM: a restarted node runs at full speed at once.

All runs below: 32 otherwise idle AMD EPYC cores, 3 nodes with 2 loops on 24 of them, 12 shards, 2 million keys, 5,000 requests/s, one run each.

| Variant | Commit p99 | End-to-end p99 | Worst second, end to end | Failed |
|---|---|---|---|---|
| Next restart as soon as all replicas vote (32 s run) | 73 ms | 668 ms | 1,028 ms | 0.33% |
| Next restart once leaderships have returned (50 s run) | 21 ms | 71 ms | 180 ms | 0 |
| The same, and a warm-up of 3 s (50 s run) | 9 ms | 19 ms | 77 ms | 0 |

At 15,000/s the first variant failed 5.7% of the requests.

## The gate

A replica votes less than 3 s after its process started. Stopping the next node at that moment made a cold JVM, which was still applying its backlog, both the
new leader and a necessary part of every quorum. `node wait` therefore also waits until the node leads its shards again, which takes at least
5 s of healthy following. That wait is bounded, because a slow node never gets them back.

## The warm-up

With the gate, each return of leaderships still cost one second with an end-to-end p99 of 160 to 180 ms. `-Xlog:class+load` showed about 190 classes,
lambdas and method handles being loaded on the event loop within 400 ms of a node's first term, on a busy machine. Following exercises none of the
leader's code.

| Option | Verdict |
|---|---|
| Load all classes at startup | Not tried: it links no lambda or pattern switch, and compiles nothing |
| An ahead-of-time cache of the JDK | Not tried: it needs a training run for each JDK and installation |
| Run the simulator at startup | Not tried: its loop, network and disk classes would enter the type profiles of the hottest call sites |
| Run a real in-process cluster for 3 s, with one restart | Chosen: the production classes, and little code |

It delays each start by about 5 s, also after a crash. Local clusters skip it, because their nodes share the cores. It does not use TLS; the node's first seconds as a follower run that code.

A wrong guess: the warm-up alone, with the first gate, was not enough (on a busy machine, end-to-end p99 522 ms against 827 ms).
I also considered waiting longer than 1 s at SIGTERM for a lagging successor, and dropped it: the follower that completes the quorum
never lags.

The warm-up's profiles could have made the steady state slower. At 30,000 requests/s on 16 cores, two alternating runs each, a commit cost the servers 348 and
347 µs with it, and 363 and 344 µs without. An idle node keeps about 55 MiB more resident memory.

## What remains

About one second after a restart begins, one second often has a commit p99 of 40 to 80 ms. The cause is not known. Two candidates
are the new process, which maps its heap on the cores and the disk that all nodes share, and the successors' cold row caches.
