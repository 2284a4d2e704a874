# One limiter in the session

It replaces the two detectors of backlog growth, the backoff groups and the session's threshold of [node-admission.md](node-admission.md). All figures are simulated, unless stated.

## Problem

Each waiting attempt had its own timer and drew a priority again and again, two detectors guessed whether a backlog was growing, and each counted only a part of the calls. Retries and slow reads
left that count and returned, so a fixed concurrency was refused after an outage. With many sessions on one CPU, each saw too few admissions to raise its threshold.

## Decisions

- **The limiter counts whole calls on the calling thread,** from the call to its result. A fixed concurrency then has a constant count, whatever its attempts do.
- **Bounds are shares of the heap.** The values that a body has captured are invisible, so they are learned for each class of bodies from what it writes. A mean of all calls was rejected: one large commit
  would have refused a following burst of reads. A fixed bound on running transactions was rejected too, because bodies that wait for other transactions could deadlock on it.
- **One queue for each shard and cause,** of which only the oldest attempts draw. The weights by age are gone, and a backlog resumes in batches that at most double.
- **A window of pending requests replaces the session's threshold.** With the threshold, 40 sessions on one CPU reached loop iterations of 1.3 s and committed nothing in the second after next of a burst. With the window, their slowest transaction then takes from under 100 to 243 ms, depending on the build.
- **One rule for shedding remains.** No fixed bound can replace it: `OverloadTest` needs 160 waiting calls per session refused within 4 s, and `AdmissionTest` needs 1,000 to wait for 3 s without a refusal.
  The rule only asks whether the count of open calls has risen in three periods in a row.

## What failed

| Variant | Effect | Correction |
|---|---|---|
| One probe of the loop's lateness, started by an admission | It ran between two batches of replies and measured 0, while the window grew to 695 requests | The highest lateness of several timers |
| Expired waiters did not count as a rise | With timeouts of 150 ms, 3 of 8 seeds never shed, and admitted attempts with too little time: 1,173 to 1,331 commits/s against 1,471 to 1,542 | They count |
| Only thresholds for timeouts of 100 ms | 5,000 requests were pending before the first threshold arrived: 10,385 refusals after the reads beside 6,182 commits | A slow start from 384 requests. With 512, a quarter as many were still refused after their reads as committed |
| The window shrank from the peak of one sample | A sample without attempts set it to 1 | It shrinks from its own value |

## Results

The expected failures of `AdmissionTest`, `OutageEndTest`, `BlockingTimeoutTest` and `QueuedPayloadTest` passed, and so did `OverloadTest`. Those of `SharedClientCpuTest` and `ShortTimeoutOverloadTest` passed only on some builds.

Real processes, one run each: 200 blocking sessions and a proxy on 4 cores, 3 nodes on 4 others, 4,000/s with a burst of 24,000/s for 5 s. Three consecutive windows of 2 s around the burst had 3,255, 10,205 and 6,765 commits/s
with an earlier state of this design, and 507, 560 and 1,778 with `678d0f45`. That includes all other changes since the release, so it is not the limiter's own gain. The peak of that set-up was not measured.

## Why the first version failed a burst on gathered leaders

`GatheredLeadersTest.keepsGoodputOfAllNodesDuringBurst` committed 2,480 of the required 3,840 in one seed. The limiter only changed the seed's timing. A trace showed two causes:

| Cause | Change | Seeds without the goodput |
|---|---|---|
| | | 2 of 4 |
| The first threshold came with the second long iteration, after 85 ms. By then the session had sent 230 ms of work, which deposed each leader in turn | Growth by 16 instead of 24 ms counts at once. The [proven rate](node-admission.md#the-proven-rate) now excuses the bursts for which it had been raised | 1 of 12 |
| A node that had been busy for 90 ms kept a high peak delay for 2 s, so it stayed idle beside a saturated leader of two shards | A saturated leader ignores that peak and the probation if the other node's health is good | 0 of 32 |

Seed 12 still has one transaction of 106 ms in the second after next, against a limit of 100.

## Shedding had been a latch

Any deferral counted toward shedding, and once a session shed, each deferral was a refusal and renewed the shedding. With 60 leading loops, some threshold is nearly always in force.
Now a wait below 100 ms neither counts nor is refused, and shedding starts only once a call has waited 800 ms.

| Variant | Effect | Correction |
|---|---|---|
| Oldest first while shedding | Each admitted transaction had waited 100 ms: 1,489 commits in the last second of a saturated session, against a limit of 1,520 | Newest first while shedding |
| One queue for the window | After an outage, its backlog of 3,000 preceded the calls for healthy shards, of which 275 were refused | That backlog stays in the queue of its shard |
| The window for short timeouts grew until commits were late | 888 refusals after the reads beside 8,186 commits | It stops growing when commits have little time |
| Only a threshold made a commit too late | The window kept the nodes just below their thresholds, and 58 commits ended unknown | A window that limits counts too |

New scans start behind those that a full queue has refused. Before, the first scans of each batch drew high priorities and passed them, and 52 of 2,200 timed out with a mean wait of 6 s.

## Calls wait before their body runs

The window first bounded pending requests, at the first read of an attempt. Real processes showed three faults. These are single runs with 200 blocking sessions and a proxy on 4 cores, 3 nodes on
4 others, and a burst from 5,000 to 36,000/s for 5 s. Other programs loaded the machine heavily.

| State | Commits in the seconds of the burst | Cause |
|---|---|---|
| The window follows a timer | 1,111, 1,026, 583, 362, 2,409; no recovery in 5 s | Virtual callers run their timers up to 100 ms late on purpose. A slow network thus looked like a saturated session, and saturated carriers did not |
| A new virtual thread is the probe | 122, 124, 580, 646, 710; within the limits after 5 s | A waiting call had run its body up to the first read, and had a timer. Its deep stack was deoptimized with the code of the first overload, and the compiler took 30% of the CPU |
| The window counts calls, which wait in the start queue | 922, 1,095, 6,307, 4,159, 3,429; no recovery | A waiter that lost its draw moved to the queue of another shard, which counted as progress, so each poll moved the whole backlog: 15% of the CPU |
| A waiter stays while its present shard refuses it | 2,337, 2,739, 4,397, 6,964, 4,519; no recovery | Collector pauses of 250 ms reset the count of rising periods. The generator's limit of one second of arrivals then looked like a fixed concurrency |
| One flat period no longer resets the count | 1,088, 1,854, 1,524, 1,531, 793; within the limits after 3 s | 36,000 refusals a second and the compiler leave the carriers little time |

A limit on the waiting calls replaced the limit on the rate of starts. With as many waiting as running calls, a saturated session's transactions took 260 ms in the simulator, so it is a quarter.
Calls move through the window in convoys, and a target of 16 ms left the session 15% idle; it is 24 ms now.
On 90 servers, a leader that was slow for a second after a takeover made most transactions fail. So a call that waits for only some shards is served if its turn comes within 930 ms.

## Waiters are not refused, new calls are

On 32 quiet cores, `ce4a4646` committed 83 to 2,100 a second during a burst from 20,000 to 120,000/s of 800 blocking sessions, and 22,000 to 48,000 during one from 40,000 to 240,000/s of 8 asynchronous ones (one run each).
Each session refused its few waiters after 77 ms and replaced them, so 40,000 calls a second ran their body for nothing. That kept the machine saturated, so the proxy's threshold never fell.
A bounded number of waiters now stays for up to 930 ms, and only new calls are refused. The 200 sessions on 4 cores then committed 2,428, 1,207, 1,169, 2,624, 5,481, 12,716, 13,644, 13,617, 12,506 and 9,391 in the seconds of a burst to 30,000/s.
The first four seconds go to the backlog of the first second, to the compiler and to the collector.

A session refuses without the keys only if three quarters of its attempts need a throttled shard. Otherwise a few waiters for one slow leader would close the start queue for all calls.

Plain reads with 55% of the client CPU that 9,000/s need, on 1 million keys, one run: 4,900 commits/s, a commit p50 of 25 ms, and 2.7% conflict aborts. With the first window, a client on one core committed 34 of 6,000 a second.

### Still open

4 asynchronous sessions on 4 cores committed 7,234, 8,338, 12,613, 14,691, 20,253, 15,634, 17,962, 20,761, 21,659 and 21,124 in the seconds of a burst from 10,000 to 70,000/s (`be1a9165`, one run). So a long overload
reaches the peak, and one of 5 s does not: the session waits for a second before it sheds, and the first overload deoptimizes its code.

**800 blocking sessions on 9 busy cores collapsed once during their cold start at 12,000/s,** to about 400 commits a second for over 10 s, with a commit p50 of seconds. The slowest commits spent 832 ms in searches and
465 ms before the proxy read them, and the generator paused for up to 590 ms. The suspect is a starved proxy, whose threshold follows its iterations and not the age of its input. Two later overloaded
cold starts, with 440 and 600 sessions on 5 cores, committed 70% of their load and recovered, so the cause was not found.

**On 32 cores, `44615b5c` misses the aim of 80% goodput** (bursts of 12 s, one run each, with 18 to 49 s of waits for the host's cores):

| Sessions; offered | Commits/s in the burst | Reading, not verified |
|---|---|---|
| 800 blocking; 20,000, then 50,000 | 20,200 | |
| 800 blocking; 20,000, then 120,000 | 42, with 2,389 unknown outcomes. `678d0f45` had 2,300 to 4,000 in a burst of 5 s to 100,000 | The sessions refused few calls, and the generator shed 1.3 million. Its 60,000 calls per process probably started before any window was bounded, and filled the heap of 1 GiB, in which another run showed full collections. A bound on the running calls of a whole process would prevent that |
| 8 asynchronous; 40,000, then 240,000 | 31,800, and about 35,000 for 3 s afterward | Nearly all refusals were for the leaders' thresholds, at a commit p99 of 100 ms. The few waiters that a session keeps may draw too rarely to use the free capacity |

## The window follows commits, and only during an excess

Figures are from real processes unless stated, and each is one run on a shared machine with a load average of 50 to 80. "Half scale" is 400 blocking sessions and a proxy on 8 cores, 3 nodes on 8 others,
and a burst from 10,000 to 60,000/s for 6 s. A patch printed the limiter's state every 100 ms.

### Why blocking sessions collapsed

At half scale, `a048fa77` committed 796, 135, 68, 520, 472 and 2,336 in the seconds of the burst. The generator's own thread had under 2% of the CPU, so it was not what collapsed.

| Cause | Evidence |
|---|---|
| The probe was blind | 8,500 calls ran 200 ms after the start, and new virtual threads still started within 1 ms. The backlog was in the proxy and the nodes, whose thresholds came later |
| Refusing a parked thread costs as much as a commit | Its frames were compiled before any exception, so each is deoptimized: 11,000 to 16,000 traps a second. Refusing 35,000 took the machine for 1.7 s |
| The sessions' background threads took over | They had 40% of the CPU, and the carriers 19%. Hundreds of platform threads outweigh a few carriers |

### Why stalled machines refused calls

In the two runs on 90 servers, 88% and all of the refusals named the session or its machine. Two of the 25 client machines lost 3.2 and 3.7 cores to their hosts in the first run, and one 2.6 in the second.
The probe took those stalls for saturation, and the window fell below what the longer latency needed. Once shedding had begun, each stall filled the short queue, and each refusal renewed the shedding.
The other 12% were for one leader that was slow for seconds. Another 6,539 and 3,662 requests failed on one overloaded key, which no limiter can serve.

### Design

- **`LoadMeter` separates an excess from a slowdown.** The proven rate falls only with the arrivals, so a loss of capacity is never an excess. Without an excess, the queue may hold two seconds, and the window doubles with each quick probe.
- **`CommitDelay` is the signal during an excess.** It covers the session, the proxy, the nodes' loops and their logs. Slow commits that share a shard are left to its threshold.
- **A quiet session starts an excess with a few calls.** It gets its first slow commit only after it has started 20.
- **A parked thread is served, and new calls are refused instead.** The goodput is the same, and its latency is at most the backlog's.

| Variant | Effect | Correction |
|---|---|---|
| Only a faster probe with a target of 8 ms | 800 to 2,800 commits/s at quarter scale | The commits' latency |
| Growth of the arrivals over their 4 s mean as the excess | A simulated load was still "new" after a second, and stalls got 63 calls refused | Compare with the served rate |
| The usual latency kept adapting under saturation | On 32 cores, 25,000 calls ran, the collector paused for 500 ms a second, and 963 outcomes were unknown | It rises only to 16 ms, and slowly |
| A frozen usual latency | A simulated step of the latency left a window of 1 for good | A delay that a minimal window does not remove is accepted after 300 ms |
| The fastest commit of a sample, whatever its shards | A simulated flood of one shard starved the calls of the others: 182 of 900 | The common shard |
| The slow start for all sessions | 3 of 32 simulated floods missed a limit | Only quiet sessions |
| One probe per 10 ms | It ran between two batches, and the window oscillated from 36 to 900 | A busy session probes continuously, as before |
| A lower target of the probe during an excess | With one carrier, 35 of 50 sessions stayed at one call while the others took the CPU: 2,500 of 3,750/s | One target |
| An excess lasted while any backlog did | Simulated closed loops got 450 to 2,500 commits each | Only while the session sheds |

With saturated replication links, the window keeps the nodes below their thresholds. Followers then deposed the leader with two shards for its longer round trip, in 3 or 4 of 32 seeds.
A follower whose own entries queue on all links now tolerates that, as it already did for a reported impairment: 0 and 1 of 32 in two later builds. Without the slow start, 2 of 8 seeds still had such an election.

The window also hid a load step from a gathered leader, which then spread its shards after up to 320 instead of 120 ms in 16 seeds. No initial window suited both this and the links.
A loop that is 95% busy for about 100 ms now counts as overloaded without a growing queue: at most 120 ms in 15 seeds, and 180 in one.

### Results

Stalls: `SIGSTOP` for 45% of the time, with a mean of 40 ms, on the client processes; a round trip of 4 ms; 20 s.

| Load | Before | After |
|---|---|---|
| 50 blocking sessions, 3,750/s, 3 carriers | 94 refused | None |
| One asynchronous session, 5,000/s | None refused; the generator shed 2,845 | None refused; it shed 0 and 1,372 in two builds |
| Simulated (`SharedClientCpuTest`): 1 and 12 sessions, of 4,800 | 206 and 87 did not commit | All commit |

The first two rows are from builds shortly before `f54105a4`. Bursts of 6 s on 16 cores, with commits in each second, in thousands:

| Load | Build | Commits | End-to-end p99 in the next four seconds, ms |
|---|---|---|---|
| Half scale | `a048fa77`, with a burst of 8 s, a profiler and a log of traps | 0.8, 0.1, 0.1, 0.5, 0.5, 2.3 | 2,211, 1,187, 643, 55 |
| | `f54105a4` | 5.9, 8.4, 10.9, 12.0, 9.8, 10.7 | 4,161, 3,178, 2,293, 1,245 |
| | The same, but a window of one call accepts a delay after 2 s instead of 300 ms | 5.4, 2.7, 7.6, 14.0, 14.0, 14.6 | 942, 1,163, 138, 43 |
| 4 asynchronous sessions, from 20,000 to 120,000/s | `a048fa77` | 13.2, 7.7, 19.3, 28.3, 26.9, 25.6 | 2,441, 2,408, 2,007, 1,515 |
| | `f54105a4` | 13.1, 21.6, 33.8, 31.9, 32.1, 38.4 | 1,572, 1,884, 460, 54 |

No run had an unknown outcome. The peaks of these set-ups were not measured, and `f54105a4` has not run on 32 cores or for 60 s. The newer generator skips a regular expression for most refusals, which had 1% of a blocking
and 5% of an asynchronous process. That is no gain of the product.

**The aim of 80% goodput and of a recovery in 2 s is missed.** What remains:

- In `f54105a4`, quiet sessions accept the latency that all of them cause together, and their commit p50 rose to 159 ms. The third row corrects that, but it has not passed the simulator.
- The compilers take over a core for 2 to 4 s in the client, and up to three in the nodes for one second, because the first overload deoptimizes their code.
- About 40,000 threads park before the sessions shed. The collector then takes one to two cores.
- The late requests after a burst probably wait for hot keys, whose queues grew while commits were slow. That was not traced.

**The gateway** had 2 cores, and updates of 6 keys peaked at about 10,000/s. With 24,000/s for 6 s from 4 connections, it committed 4,200 to 8,200 a second, and refused nothing. From 64 connections, it committed 700 to 3,600,
and under 2,000 for 4 s afterward, while its 10,000 calls stayed in use. The limiter cannot help there, because a stream has cost half a transaction before the session sees it. The untried design lowers the HTTP/2
stream limit of the busiest connections while the session's calls wait, and refuses on gRPC's thread. Only that would replace `RefusalPacer`. Without `OutageTracker`, calls for an unavailable shard would fill a connection's streams.

## A window of one call, and delays that it does not cause

Figures are simulated unless stated. The aim was the third row of the table above: quiet sessions keep one call for 2 s before they accept a delay. The bound is now rounded down, since 1.01 had allowed two calls.

That change alone made an older fault worse. **If the latency rose together with the load, the window stayed low for good.** A fast commit restarted the wait for the acceptance, and the low window kept the proven rate,
and so the excess, in place. It was seen on a host with 30% steal, where a gateway served 10 of 3,000 calls a second. It probably also explains a run on 90 servers, whose failures decayed over 60 s after an outage during the warm-up.

| Commits/s of 1,500 in the tenth second, two seeds each | `234b8ff6` | With 2 s | Fast commits restart nothing | And a weight by the excess |
|---|---|---|---|---|
| One session, from 200/s; disks take 1 to 120 ms | 27, 24 | 13, 22 | 1,338, 1,604 | Not run |
| 20 sessions, the same | 516, 1,649 | 270, 1,745 | 1,290, 1,745 | Not run |
| 20 sessions, from 600/s; disks take 25 to 65 ms | 294, 1,138 | Not run | 1,677, 1,627 | 1,439, 1,562 |
| The same from 1,000/s; seed 2, second 2 | 429 | Not run | 566 | 1,334 |

- The accepted latency was the lowest slow one of the period, so that the peak of a burst's first second is not accepted. It is now [their harmonic mean](#the-lowest-slow-latency-was-too-low). The usual latency no longer follows an excess before the window is saturated.
- The weight of a commit's delay grows with the excess, and is full at twice the proven rate. Before, it jumped from 1/16 to 1 at 1.25 times.
- The probe had no acceptance at all. On the busy host, a cold start at 200/s committed 58/s, with windows of 1 to 5. Its target is now at least the usual commit latency: 200/s without a refusal (real processes, one run each).
- A session is quiet if one latency has fewer commits than `CommitDelay` needs to tell a slow shard from a general delay. That is 16, and replaces the 12 that seeds had chosen.
- A start queue that emptied by dropping overdue calls ended the shedding. `SaturatedSessionTest` showed it once its overload lasted 2.4 s again.

### Seeds 1 to 32

| Test | `234b8ff6` | After, without the probe's new target | Cause |
|---|---|---|---|
| Short timeouts | 4 fail | 0 | The queue stayed full, so each call started with 112 of its 150 ms, and late commits shrank the window. It is now short while that window limits: about 1,440 instead of 1,310 commits/s in 14 seeds |
| Replication links; a gathered leader's step | 1 each | 0 | Not traced, so the result may be chance |
| The session's loop is the bottleneck | 1 | 1 | See below |

**That last test still fails about one seed in 30.** Calls move in one or two convoys. With one, the loop idles for a tenth of the time, and commits 1,670 to 1,720 of 1,900/s. The test counts only calls that both
start and end in one second, which subtracts about 170 open ones, and requires 1,520. Not kept: a target of 24 or 28 ms, lowering only after two long samples in a row, and a first bound of 1.25 or 2 times the running calls.
The last two raised the lowest goodput to 92%, but also the open calls, and 1 to 6 seeds of about 30 still failed.

### The lowest slow latency was too low

`OverloadTest.servesALoadStepOfQuietSessionsThatBeginsWithSlowDisks` later failed with seed 4, and a sweep added seed 13. Commits take about 40 to 125 ms there. In the trace of seed 4, sessions accepted the lowest slow sample, 49 ms,
and so tolerated 76 ms. Nearly every second commit still lowered the window, which moved between 1 and 3 calls. Each rise to 2 restarted the 2 s before the next acceptance, and the proven rate stayed at 35 of 80 calls a second.

The window now accepts the harmonic mean of the slow samples, on which a short peak has little effect. No other variant was run.

| Accepted latency | Commits of 4,800 in the first 6 s | Commits of 1,600 in the next 2 s, for seeds 1 to 24; the test requires over 1,120 |
|---|---|---|
| Lowest | 630 to 3,895 | 1540, 1660, 1195, 1020, 1651, 1629, 1684, 1736, 1391, 1204, 1344, 1485, 851, 1248, 1572, 1324, 1625, 1482, 1672, 1597, 1726, 1661, 1689, 1545 |
| Harmonic mean | 2,200 to 4,357 | 1557, 1580, 1605, 1564, 1581, 1608, 1585, 1583, 1571, 1607, 1632, 1603, 1560, 1560, 1563, 1161, 1662, 1642, 1597, 1629, 1595, 1621, 1601, 1588 |

Seed 25 ran only with the harmonic mean, and had 1,556. Seed 16 is still slow, and was not traced. The change was not measured with real processes.

### 32 quiet cores

One run each, with the command of `docs/performance.md`. The new build lacked the probe's new target, and lowered only after two long samples. The peaks were not measured, nor bursts of 60 s.

| Load | Build | Commits in the burst's seconds, thousands | End-to-end p99 in the next five, ms |
|---|---|---|---|
| 800 blocking, 20,000 to 100,000/s | Old | 26.5, 30.5, 41.4, 40.3, 26.0 | 1,278, 1,196, 1,892, 1,466, 55 |
| | New | 29.6, 36.9, 47.5, 50.0, 37.1 | 1,352, 1,036, 1,212, 50, 39 |
| 8 asynchronous, 40,000 to 180,000/s | Old | 29.0, 35.7, 52.4, 60.0, 48.6 | 2,089, 2,007, 2,327, 1,810, 836 |
| | New | 21.9, 25.9, 52.3, 64.5, 57.9 | 1,180, 1,835, 1,638, 950, 319 |

The compilers took up to four cores of the asynchronous clients in the first seconds. Their start queues were empty a second after the burst, while hundreds of calls ran and the fastest commits took under 12 ms.
So the late ones probably wait for hot keys. Blocking sessions are unequal: about a third ran one call, while others had proven their whole arrival rate, and so had no excess.

## The cost of an asynchronous session

Its profile is still flat, and no method of the client has 3%. One item stood out: Netty freed its pool's chunk of 1 MiB after each large write, and then mapped and cleared a new one, for 4% of an overloaded process.
A busy session now keeps one byte of that chunk. The gain was not timed.

At a tenth of the limits and at the limits, these took at most about ten times as long: puts, adds, reads of own writes, concurrent and serial reads, reads for update, concurrent scans, and scans beside 8,000 buffered writes.
Each scan still visits all keys of its transaction.

## Not built

- A client of 11,222 lines. It has over 15,000, of which a search for unused names and for repeated runs of six lines found nothing worth removing.
- Shedding after 0.5 instead of 0.8 s would halve the parked threads of a burst, but also refuse a bulk load whose threads start over that time.

## Cost

A concurrency that rises for more than about a second during an overload is shed, as before. Calls with short timeouts now overtake others in the start queue.
