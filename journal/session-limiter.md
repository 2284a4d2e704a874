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

## The cost of an asynchronous session

Its profile is still flat, and no method of the client has 3%. One item stood out: Netty freed its pool's chunk of 1 MiB after each large write, and then mapped and cleared a new one, for 4% of an overloaded process.
A busy session now keeps one byte of that chunk. The gain was not timed.

At a tenth of the limits and at the limits, these took at most about ten times as long: puts, adds, reads of own writes, concurrent and serial reads, reads for update, concurrent scans, and scans beside 8,000 buffered writes.
Each scan still visits all keys of its transaction.

## Not built

- The gateway keeps its bound on calls, its pacing of refusals and its tracking of outages, [beside the limit of streams](bugs/refused-calls-fill-gateway.md).
- An always active slow start of the running calls would bound the flood of the first 100 ms. To matter for 800 sessions, it would have to start at about 8 calls, and so delay every small burst.

## Cost

A concurrency that rises for more than about a second during an overload is shed, as before. Calls with short timeouts now overtake others in the start queue.
