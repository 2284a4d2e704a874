# Hot keys

## Problem

Optimistic validation collapses on contended keys. The design has five mechanisms against that, chosen with a model. This
entry measures each in the product, and records a policy change that the measurements forced. Real runs used an otherwise
idle 32-core virtual machine. The proxy adds about 0.5 ms, so `--round-trip-ms 1.5` gives a round trip of 2 ms
([performance](earlier-measurements.md#the-round-trip)).

## Each mechanism

`bench reservation --rate 1000 --keys 20000 --round-trip-ms 1.5 --seconds 10 --seed 1`, with the policy of `6dfb42f`. That
is 20 times the average contention of the full scale. The hottest key is offered about 5, 50, 75 and 280 writes/s at the
four skews. Each cell is one run, and three ran at a time on 10 or 11 cores each. None violated an invariant.

The variants come from a temporary patch of four lines, selected by a system property:

| Without | Patch |
|---|---|
| Intervals | `ValidationPass.requireBelow` rejects, instead of setting an upper bound. |
| Waiting | `PrepareValidation.isTimedOut` starts as true. Reads still wait for undecided writers, as safety requires. |
| Preferred version | `DecisionFunction` returns the highest `lower`. |
| Retry intents | `AttemptContext.wasWritten` and `isProtected` return false. |

Hints and counters are flags of the benchmark. Backoff and the retry budget are in all variants.

Aborted attempts, and in parentheses failed requests, if there were any:

| Variant | Skew 0 | 0.5 | 0.6 | 0.99 |
|---|---|---|---|---|
| Plain optimistic validation | 25.2% | 38.4% | 40.4% (2.5%) | 45.9% (57.7%) |
| Preferred version alone (a repeat of plain) | 19.8% | 39.8% | 40.7% (4.5%) | 45.6% (52.5%) |
| Intervals alone | 23.1% | 39.3% | 38.5% (2.5%) | 45.9% (49.7%) |
| Waiting alone | 11.9% | 23.5% | 39.3% | 44.4% (57.9%) |
| Retry intents alone | 16.7% | 30.2% | 38.8% | 54.5% (27.6%) |
| Hints alone | 10.5% | 20.0% | 30.8% | 43.2% (19.2%) |
| Counters alone | 0.0% | 0.0% | 0.0% | 0.0% |
| Intervals, preferred version | 19.1% | 37.6% | 39.0% (1.8%) | 43.7% (60.8%) |
| Intervals, waiting | 9.2% | 19.7% | 35.1% | 39.9% (44.5%) |
| Intervals, waiting, preferred version (IWP) | 6.3% | 15.8% | 38.7% | 41.9% (50.6%) |
| IWP, retry intents (`--no-hints`) | 5.9% | 11.6% | 18.6% | 44.3% (9.5%) |
| IWP, hints | 0.3% | 1.3% | 2.5% | 13.9% (11.4%) |
| **IWP, hints, retry intents (the default)** | 0.4% | 1.0% | 2.5% | 15.1% (7.3%) |
| The default with `--counters` | 0.0% | 0.0% | 0.0% | 0.0% |

Commit p50 / p99; end-to-end p50 / p99, in ms:

| Variant | Skew 0 | 0.5 | 0.6 | 0.99 |
|---|---|---|---|---|
| Plain optimistic validation | 6.2 / 14; 14 / 113 | 5.6 / 10; 13 / 2,163 | 5.5 / 10; 13 / 3,490 | 5.3 / 10; 13 / 6,619 |
| Preferred version alone (a repeat of plain) | 5.7 / 10; 12 / 59 | 5.6 / 10; 12 / 872 | 5.5 / 10; 13 / 3,818 | 5.0 / 8; 12 / 6,423 |
| Intervals alone | 6.1 / 15; 13 / 346 | 5.6 / 10; 12 / 1,036 | 5.6 / 11; 13 / 3,555 | 5.3 / 9; 12 / 7,307 |
| Waiting alone | 6.4 / 24; 13 / 62 | 6.0 / 18; 12 / 95 | 7.5 / 21; 15 / 1,958 | 6.9 / 18; 15 / 7,275 |
| Retry intents alone | 5.8 / 10; 12 / 44 | 5.7 / 11; 13 / 152 | 5.8 / 10; 15 / 2,769 | 5.5 / 10; 363 / 5,046 |
| Hints alone | 5.9 / 11; 13 / 45 | 5.8 / 11; 13 / 428 | 5.7 / 12; 16 / 3,146 | 5.5 / 10; 29 / 5,079 |
| Counters alone | 5.8 / 12; 9 / 18 | 5.8 / 11; 8 / 16 | 5.6 / 11; 8 / 16 | 5.5 / 12; 8 / 17 |
| Intervals, preferred version | 5.8 / 10; 12 / 55 | 5.7 / 12; 13 / 610 | 5.6 / 10; 13 / 3,588 | 5.4 / 10; 13 / 7,701 |
| Intervals, waiting | 6.0 / 15; 12 / 45 | 6.1 / 18; 12 / 344 | 7.2 / 24; 14 / 2,007 | 7.3 / 20; 15 / 6,586 |
| Intervals, waiting, preferred version (IWP) | 6.1 / 16; 12 / 40 | 6.0 / 19; 12 / 215 | 7.5 / 23; 14 / 631 | 7.6 / 20; 16 / 6,849 |
| IWP, retry intents (`--no-hints`) | 5.9 / 14; 12 / 33 | 5.9 / 16; 12 / 50 | 5.9 / 16; 13 / 594 | 5.9 / 19; 24 / 4,522 |
| IWP, hints | 6.0 / 13; 13 / 28 | 5.7 / 14; 13 / 37 | 5.9 / 16; 13 / 99 | 6.1 / 18; 21 / 4,850 |
| **IWP, hints, retry intents (the default)** | 6.0 / 15; 13 / 32 | 5.7 / 14; 13 / 35 | 6.0 / 16; 14 / 64 | 6.1 / 19; 19 / 4,031 |
| The default with `--counters` | 5.7 / 11; 9 / 16 | 5.5 / 11; 9 / 17 | 5.6 / 11; 8 / 16 | 5.4 / 11; 8 / 15 |

The first two rows behave alike by construction, so they show the noise: up to 5 points of aborts, and a factor of 2.5 in
the end-to-end p99. The first three runs (plain, intervals and waiting at skew 0) started together and had slower commits,
which overstates their aborts. Near 40%, the retry budget caps the aborts, and latency and failures show the rest.

- **Intervals gain nothing measurable by themselves,** with or without the preferred version. With waiting and the
  preferred version, they cut the aborts of waiting alone from 23.5% to 15.8% at skew 0.5.
- **Waiting** removes about 40% of the aborts up to skew 0.5, and adds about 8 ms to the commit p99.
- **The preferred version** needs both: 9.2% to 6.3% at skew 0, and 19.7% to 15.8% at 0.5. At 0.6 and 0.99 it gains no aborts.
- **Hints** alone halve the aborts, because the keys that are only read still conflict. With IWP, they remove over 90% up to
  skew 0.6.
- **Retry intents** help applications without hints: 38.7% to 18.6% at skew 0.6. Beside hints they matter only at 0.99,
  where failures fall from 11.4% to 7.3%.
- **Counters** need none of the others, and no skew affects them. Their transactions also read no resources.

Each mechanism gains in some combination, so none was removed.

## An overloaded key slowed other requests

At `--skew 0.99`, the requests that avoid all keys above 60 writes/s had an end-to-end p99 of seconds. There were two causes.

**The benchmark misclassified requests.** After the hot set moves, releases still queue for its former overloaded keys,
and counted as unaffected. They now count as affected (`64ac2ea`). This changes the measurement in the product's favor;
all figures below have the new rule.

**Keys below 60 writes/s were saturated.** One key alone commits 110 to 140 times a second, but in transactions of many
keys it reached only 40 to 53. The next owner's read waited for the previous commit, and only then were its other keys
read. The owner also waits for other hot keys while it holds this one.

Policies were compared in the simulator, with a temporary driver: bookings only, a fixed hot set, 2,000/s, 1.25 ms each
way, 6 measured seconds, two seeds.

| Policy | Skew 0.99, 800,000 keys: commits/s of the hottest key | p99 of unaffected, ms | Skew 0.5, 40,000 keys: aborts of unaffected | p99 of unaffected, ms |
|---|---|---|---|---|
| Before | 43, 40 | 1,554, 1,454 | 5.1%, 5.3% | 1,835, 1,857 |
| 1. Get the hot key's intent without a value, then read all keys together | 57, 54 | 525, 426 | 4.9%, 5.9% | 405, 214 |
| 2. Also queue for the key with the longest queue, not the lowest key | 60, 51 | 348, 430 | 5.2%, 5.7% | 162, 232 |
| 3. Also wait only a quarter as long with other keys held, for two refusals | 66, 69 | 255, 591 | 4.1%, 4.4% | 131, 182 |
| **As committed:** 3, but a key counts as hot only after the full short wait or a refusal | 72, 66 | 335, 360 | 4.1%, 4.2% | 161, 130 |
| 2, with half the wait | 63, 60 | 649, 486 | 4.6%, 4.6% | 187, 211 |
| 2, with a quarter of the wait always | 66, 65 | 224, 258 | 4.3%, 4.1% | 121, 120 |
| 2, with a quarter of the wait for four refusals | 67, 66 | 379, 328 | 4.5%, 4.2% | 161, 192 |
| The last row, and claim all reads after four conflicts instead of two | 65, 64 | 922, 783 | 4.3%, 4.5% | 293, 195 |

Change 1 is most of the gain. Change 2 is within the noise here; at 3,000/s and 1 ms it raised the hottest key from 66 and
63 commits/s to 75 and 71. A quarter of the wait at all times has the best p99, but only because transactions with two hot
keys then fail: 0.4 to 1% of those on the hottest key, at a load where no other row from 1 on has a failure.

Wrong guesses: an unlimited retry budget gave identical results. A limit of 1.25 s instead of 5 s for the long wait halved
the hottest key's commits; the reason was not traced.

Real runs at 2,000/s, `--skew 0.99` and a round trip of 2.5 ms, one each:

| Policy | End-to-end p99 of unaffected | Failures of all requests |
|---|---|---|
| Before | 2,425 ms | 10.5% |
| 1 and 2 | 946 ms | 10.8% |
| 1, 2 and a quarter of the wait always | 758 ms | 8.4% |
| As committed | 157 ms | 6.0% |

Four earlier runs at 3,000/s, two at a time while the host withheld CPU, had a commit p50 of 13 to 17 ms. They gave 5.1 s
before, and 3.1 to 4.5 s for three variants: at that latency a key at 60 writes/s is overloaded under all of them.

At 2 ms, that policy gave 69, 111 and 449 ms in three runs, against a limit of 100 ms.

## Where the handover time went

A temporary driver ran the benchmark's generator, releases included, on the production classes in the simulator: 3 nodes,
12 shards, 2 clients, 8 measured seconds. At 0.9 ms each way its commit p50 is 5.6 ms, near that of real runs at 2 ms. The
comparisons use 1 ms, which is harder. Even one seed is chaotic: differences below about 30% in a p99 are noise.

A handover cannot be shorter than a commit (6.9 ms here), the decision and a reply: 9.1 ms. The hottest key took 22 ms:

| Cause | Evidence |
|---|---|
| The writer's prepare waited for undecided readers | Its commit took 9.8 ms, against a median of 6.8 ms for all |
| Turns that ended in a release, after a refusal at a second key | 242 of 1,123 turns, 7.6 ms each (at 0.9 ms) |
| Turns that ended in an abort | Nearly all aborts were `DISJOINT_INTERVALS`: the owner's own read had raised its `lower` above the next write of a key that it only read |
| A repeated read after the previous owner's decision | Every wait in a queue made the transaction's other reads too old |

### Validation rules

Seed 1. "Uniform" is 5,000/s on 100,000 keys at skew 0.

| Change | Hottest key, commits/s | Unaffected: p99, ms; aborts | Uniform: aborts; p99, ms |
|---|---|---|---|
| None | 45 | 423; 3.1% | 1.94%; 40 |
| A alone: the owner's own promise does not raise its `lower` | 51 | 425; 1.4% | 0.58%; 35 |
| B alone: a reader of a claimed key votes an `upper`, and writers pass it | 61 | 250; 2.0% | 1.77%; 36 |
| A, B | 60 | 188; 0.8% | 0.51%; 33 |
| A, B with `upper` half a round trip ahead (**chosen**) | 63 | 141; 0.8% | 0.42%; 34 |
| A, B with `upper` at the key's read version | 58 | 134; 1.0% | 0.47%; 33 |
| A, B, and no reader waits for an undecided writer | 63 | 101; 1.0% | 0.67%; 32 |

A nearly went wrong: `VersionedValue.validThrough` shows the promise to the application, and "no write falls in a
reported range" is a guarantee. The client now reports its view version for a claimed key.

### Waiting for intents

With A, B and no waits of readers. Cells give the share of unaffected requests above 50 ms, which is steadier than the p99,
for three seeds.

| Policy | Above 50 ms, % | p99, ms |
|---|---|---|
| Queue for all known hot keys one after the other, hottest first; refuse other conflicts at once | 2.7, 1.7, 3.0 | 138, 63, 90 |
| Also C: after a wait, get the intent without a value and read all keys again | 2.2, 1.3, 2.6 | 77, 58, 90 |
| Also D: always wait in full, instead of a quarter of the time | 2.1, 1.2, 2.3 | 70, 53, 78 |
| C and D, and queue alone only for the hottest key, as before (**chosen**) | 1.9, 1.4, 2.4 | 71, 58, 87 |
| C only after all other replies have arrived | 3.2, 1.5, 2.8 | 113, 59, 102 |
| Twice the short wait | 2.1, 1.1, 2.5 | 69, 54, 88 |
| A takeover after a quarter of the lease, not half | 2.2, 1.8, 4.0 | 91, 67, 148 |
| The first row, and plain reads do not advance the promise of a claimed key | 3.4, 2.4, 3.6 | 170, 84, 158 |

- D cut the released turns from about 250 to about 60. It needs C: at 2.2 ms each way, the uniform load had 11.0% aborts and
  a p99 of 305 ms without C, and 3.6% and 148 ms with it, because leases expired during the repeated reads.
- Ordered acquisition was the expected fix, and gained nothing beside C and D. Neither did freezing promises: it trades
  aborts for repeated reads, which cost as much.
- Readers that never wait raise the aborts of the uniform load (1.1% to 1.9% at 1.5 ms each way). They now skip the wait only
  if the key has a next owner: 2.8, 1.7, 3.8 and 4.4% above 50 ms became 2.3, 1.4, 2.3 and 4.0%, with equal aborts.
- An `upper` for every reader, claimed key or not, raised the aborts from 3.7% to 5.8% at 2.2 ms.
- Leases were 15 round trips of heartbeats, which batching does not delay. They now follow the time from a vote to its
  decision too. The simulator delays both alike, so this change has no measured gain.

### Other loads

Seed 1, before and after. For the full scale, the driver generated 150,000/s on 60 million keys, ran only the 4,000/s that
touch the 200 hottest keys, and counted the others as fast. It measured 4 s.

| Load | Commit p50, ms | Before | After |
|---|---|---|---|
| Uniform | 7 | 1.9% aborts, p99 40 ms | 0.6%, 32 ms |
| Uniform | 12 | 4.8%, 86 ms | 1.2%, 62 ms |
| Uniform | 18 | 11.4%, 238 ms | 3.5%, **145 ms** |
| `--no-hints`, 5,000/s on 2 million keys | 21 | 3.1%, 99 ms | 2.9%, 97 ms |
| Full scale | 15 | 0.23% above 100 ms, 0.003% failed | 0.18%, 0.000% |
| Full scale | 22 | 0.54%, 0.019% | 0.39%, 0.010% |
| Full scale, `--no-hints` | 15 | 0.28%, 0.003% | 0.24%, 0.000% |

At full scale few transactions touch two hot keys, so no convoy forms. Runs of 12 s, in which the queues fill, had 0.003% and 0.012% failures.

### The admission window

On a machine that was short of CPU, a quarter to a half of the unaffected requests failed, most of them (in the one run
that listed causes) with `DatabaseOverloadedException`. Congestion had shrunk the sessions' windows, and transactions in
the queues of hot keys filled them for 250 to 500 ms each. They now leave the window when they queue. In the simulator, with
links that are 12 ms slower for 400 ms, the unaffected requests had 3.1%, 0% and 2.3% failures and a p99 of 811 to 934 ms
before, and at most 0.02% and 380 to 429 ms after.

### Real processes

Alternating runs of 10 s on a 32-core machine at 2.0 ms. The later commit also has other changes, to storage above all.
The host withheld 80, 8 and 5 core-seconds during the three rounds of the earlier commit, and 45, 15 and 46 during those
of the later one. Each round took about 90 s.

| Load | `0cdd0ac` | `689e028` |
|---|---|---|
| Skew 0.99: p99 of unaffected, ms | 1,360, 705; 120, 934; 126, 147 | 178, 97; 84, 47; 59, 255 |
| The same: aborts of unaffected | 1.9 to 2.9% | 0.5 to 1.0% |
| 10,000/s on 200,000 keys: aborts | 15.7%; 2.4%; 1.9% | 1.1%; 0.8%; 1.2% |
| The same: commit p99, ms | 73; 23; 20 | 36; 34; 35 |
| The same: end-to-end p99, ms | 1,024; 65; 56 | 95; 82; 93 |
| One key, 8 clients: commits/s | 136; 156; 153 | 152; 132; 139 |

Both misses at skew 0.99 were in the rounds with the most withheld CPU, the probable cause: a stall stops the handovers of a key that is 60%
busy, and its backlog then drains slowly. The higher commit p99 of the uniform load was not traced. The
simulator does not reproduce it: with two stalls of up to 20 ms per loop and second, that p99 is 19 and 22 ms before, and
20 and 21 ms after.

A second series isolated A to D, on a host that withheld 1 to 6 core-seconds in each round of 50 s. It does not show the
higher commit p99 either, which leaves the host or the later commits as its cause.

| Load | `0cdd0ac` | `208187f` |
|---|---|---|
| Skew 0.99: p99 of unaffected, ms | 256, 215, 223 | 73, 50, 60 |
| The same: aborts of unaffected | 2.0 to 2.5% | 0.3 to 0.5% |
| 10,000/s on 200,000 keys: aborts | 3.2%, 2.5%, 2.2% | 0.7%, 0.7%, 0.6% |
| The same: commit p99, ms | 34, 24, 23 | 22, 24, 19 |
| The same: end-to-end p99, ms | 83, 67, 61 | 49, 56, 42 |

## Late releases

The limits apply to requests that avoid keys offered over 60 writes/s. `64ac2ea` applies that to the key, not to the
instant: a release has the keys of its booking, and waits behind a backlog that was offered above that rate. The reading
decides the result. If these releases count as unaffected, they are 5% of that group, and its p99 is 2.4 s instead of 46 to
62 ms (simulator, three seeds, one move of the hot set). Only queues shorter than 100 ms would satisfy that reading, and
those would refuse 120 clients that take turns on one key.

## 120 clients on a slow machine

`all120ClientsOnOneKeyProgress` failed on 2 cores beside four busy processes, with expected waits of 6 to 10 s and a timeout of
10 s. A transaction could wait for only half of its remaining timeout, and the estimate followed the last 8 handovers, so a
stall or the warm-up of the JVM multiplied it.

| Change | Simulated case that needs it | Commits of 360, before and after |
|---|---|---|
| A long wait gets 7/8 of the remaining timeout | A queue that really takes over 6 s | 250, 360 |
| Its estimate starts at 1 ms per handover, and grows by at most 1/16 with each | All nodes pause for 1 s | 342, 360 |

Both were measured together. The ninth refusal of a short wait also failed a transaction, whatever its deadline. Refusals after
the fourth now double the short wait instead. The cost: for its first 40 to 70 handovers, a new queue admits waiters that may time out in it.

The real test then still failed in 3 of 4 runs on two pairs of cores, with expected waits of only 0.4 to 0.7 s. Starved clients repeat their requests, and
the copies filled the queue: it had 264 entries for 118 transactions. The limit and the estimate now count transactions. A copy of the
test then passed both cases on five of six pairs of cores, each with a busy process, at a load average of 40 to 55 on 32 cores. On the sixth, which other jobs used too, one case
took 24 s and transactions reached their timeout of 10 s. Expired leases were a wrong guess: a case had at most 16 takeovers.

## Slow and unsteady commits

On 30 servers, requests that avoid overloaded keys had a p99 of 545 and 3,097 ms, and the uniform load one of 140 ms. A temporary
driver ran the benchmark's generator in the simulator: 6 nodes, 24 shards, 4 clients, a fixed hot set, 5 to 7 measured seconds.
Each machine drew an exponential extra delay every 5 ms, stalled about once a second, and had a clock error of about 0.3 ms.

| Load | Rate; keys; skew | One way; mean extra delay; mean stall, ms | Commit p50 / p99, ms | On real machines |
|---|---|---|---|---|
| Light | 2,000/s; 6M; 0.99 | 1.0; 0.2; 5 | 8.4 / 20 | 7.9 / 19 |
| Medium | 4,000/s; 1.6M; 0.99 | 1.1; 0.25; 6 | 10 / 24 | |
| Heavy | 10,000/s; 6M; 0.99 | 1.3; 0.35; 7 | 12.5 / 33 | 12.6 / 34 |
| Uniform | 2,500/s; 50,000; 0 | 1.3; 0.45; 7 | 15 / 36 | 13.5 / 35 |
| Full scale | 150,000/s; 60M; 0.45 | 2.2; 1.2; 15 | 30 / 78 | 27 / 81 |

### The queue delay

The tail was queueing, not retries: 90% of the slow requests had one attempt. A handover takes about two commit medians. Under the medium load,
11.6 ms passed from a vote to its decision, 8.9 ms from there to the next prepare, and 0.01 ms until its vote. So a key takes 50
commits/s, and keys just below 60 writes/s saturate. Much of their load also accesses an overloaded key. Those transactions had
often waited for seconds, so their age put them first, and 9% of their attempts aborted, against 1% of the others.

They now queue as if they had started later, by 3 times the longest known wait for another of their keys. Cells give the
end-to-end p99 of the unaffected requests in ms, and the share above 100 ms, for seeds 1 and 2.

| Policy | Light | Medium | Heavy |
|---|---|---|---|
| Before | 324, 264; 2.7%, 4.1% | 392, 455; 4.6%, 6.5% | 1,673, 2,044; 8.8%, 9.4% |
| E alone: a full queue refuses its last waiter, not the arrival | 258, 165; 3.2%, 3.1% | 396, 454; 4.7%, 6.8% | 1,756, 2,222; 8.4%, 9.3% |
| F alone: a waiter that holds no intent takes none over | 408, 197; 3.6%, 3.2% | 474, 454; 5.1%, 7.1% | 1,652, 2,280; 8.5%, 9.5% |
| G alone: the queue delay | 117, 115; 1.1%, 1.4% | 128, 189; 1.9%, 3.0% | 334, 523; 5.2%, 5.7% |
| E, F and G (`f024065`) | 98, 93; 1.0%, 0.8% | 114, 134; 1.5%, 2.0% | 455, 273; 4.7%, 4.8% |
| **Chosen:** the same, and a recorded wait includes the delay | 89, 90; 0.8%, 0.7% | 116, 140; 1.5%, 2.1% | 269, 312; 4.6%, 4.2% |

- G is the gain, and total commits stay within 1%. E and F only remove its side effects: G alone had about 10 times the takeovers,
  and under the heavy load 1.8% aborts instead of 1.4%. E alone costs 1% of the commits.
- The rows before the last subtract the delay from a recorded wait, for fear that delays would feed each other. Runs of 20 s
  showed no such growth, and the medium load was better without the subtraction: 113 and 142 ms against 155 and 175.
- The price: a transaction with two hot keys waits up to 7/16 of its timeout longer, and is the first that a full queue refuses.

Real processes confirm it. On a quiet 32-core machine, three alternating runs each:

| Load | Figure | `672822f` | `f024065` |
|---|---|---|---|
| `--rate 3000 --keys 1200000 --skew 0.99 --round-trip-ms 3.5 --seconds 12` | End-to-end p99 of unaffected, ms | 971, 1,458, 514 | 118, 158, 114 |
| | Commit p50, ms | 12.6, 11.0, 10.5 | 11.1, 10.8, 10.6 |
| | Commits/s | 2,614, 2,579, 2,657 | 2,609, 2,584, 2,647 |
| | Failures of all requests, % | 10.4, 11.4, 9.4 | 11.4, 12.0, 10.8 |
| `--rate 15000 --keys 1000000 --skew 0 --seconds 8` | Server CPU per commit, µs | 603, 590, 573 | 607, 576, 571 |
| | Client CPU per commit, µs | 95, 98, 93 | 105, 92, 96 |

On the busy development machine, two runs each gave p99s of 1.8 to 4.6 s with both commits, and up to a third of the unaffected requests failed.

Tried and dropped, mostly with one seed:

| Attempt | Result |
|---|---|
| Refuse a transaction with two hot writes once the queue has 16 entries | Medium: 530 to 261 ms. It refuses requests whose deadline can be met. |
| Put only those transactions last that have waited 250 ms for another key | 632 ms. They hold an overloaded key meanwhile. |
| Count a key as hot after 0.4 of the short wait | Within the noise |
| Readers always wait for an undecided writer | 618 ms |

### The uniform load: no gain

It has a p99 of 116, 119 and 119 ms and 2.5 to 3.0% aborts for three seeds, against 55 ms without contention. Half of the requests
above 100 ms were retried, and half waited for intents. In nearly every `DISJOINT_INTERVALS` abort, another transaction had overwritten
a key that the victim only read, while a reader of one of its claimed keys had raised its `lower`: about equally often
by its promise and by its `upper`.

| Attempt | Aborts, % | p99, ms |
|---|---|---|
| None | 2.5, 3.0 | 116, 119 |
| Prefer a version one round trip later | 2.3, 3.1 | 125, 148 |
| The highest preferred version, 4 round trips after the last read of a written key | 1.8, 2.9 | 128, 150 |
| A reader's `upper` is 1.5 round trips ahead | 2.6, 3.3 | 119, 122 |
| A reader's `upper` is 2 round trips back | 2.4, 3.9 | 112, 132 |
| Plain reads do not advance the promise of a claimed key | 2.3, 3.0 | 120, 138 |
| The last two together | 1.7, 2.1 | 116, 123 |
| Release all intents at the first conflict, and queue alone | 2.7, 2.9 | 122, 123 |
| The same only if over 0.45 of the short wait is expected | 2.1, 3.2 | 106, 123 |
| The queue delay | 2.6, 2.9 | 114, 123 |

What avoids aborts adds repeated reads, which lengthen every hold by as much. The first backoff is below 0.5 ms, so it has nothing to give.

### Full scale

The driver ran the requests that touch the 60 hottest keys and a sample of the others. The hottest key commits 19 times a second, before and after.
Of all requests, 0.35% took over 300 ms, 0.2% took over 1 s, and 0.005% failed. So hot keys do not explain the p99 of 1,012 ms on 90 servers. It fits
the 1.0% that admission control refused, which it does after 1 s. Sending a hot key's messages without pacing was not built: the driver's model
of pacing did not lengthen commits, so it could not measure a gain.

## What remains

A turn takes 11 to 12 ms against the minimum of 9.1 ms; the rest is waits for a second hot key. A shorter handover needs
the next owner to read an undecided value, which the guarantee of consistent reads forbids.

## The hottest keys at the customer's peak

A temporary driver ran in the simulator the requests of 150,000/s on 60 million keys that touch the 40 hottest keys, with plain reads, for one
period of the hot set. Clients stalled for 20% of the time. The hottest key is offered 70 writes/s. Shares are of all requests, one run each:

| Commit p50, ms | Commits/s of the hottest key | Above 162 ms, % | Failed, % |
|---:|---:|---:|---:|
| 12 | 50 | 0.09 | 0 |
| 22 | 26 | 0.30 | 0.022 |
| 22, with hints | 26 | 0.26 | 0.022 |
| 36 | 15 | 0.52 | 0.081 |

A turn takes about 1.7 commit medians, so from about 20 ms the ten hottest keys queue for seconds. Refusing their writers sooner would
turn those 0.3% into failures, whose limit is 0.1%, while the wait fits into the slowest 1%. So the queues stay.

## The p99 of 6 s beside overloaded keys

The [run at 15,000/s](time-budget.md#what-breaks-first) counted a key as overloaded from 60 writes/s, but at its round trip one key commits [at most 37 times a second](#why-the-hottest-key-stays-below-40-commits-a-second).
Requests for the keys in between counted as unaffected, and waited in those keys' own queues. With `--max-key-write-rate 15`, the same command on `38867064` had a p99 of 215 ms, 4.8% aborts and no failure for the requests that avoid 179 keys (one run).
In that run, no call waited in a session's queue or for admission, and the generator's p99 was at most 11 ms. In a second run, the slowest 1% of all requests spent 8,849 of 8,939 ms in the queues of intents.

So the limit of 100 ms is still missed: a key at 15 writes/s is busy for about two thirds of the time (by arithmetic). On a machine that lacks CPU time, those waits also [filled the sessions' windows](bugs/blocked-calls-filled-the-window.md).

## Round trips of 4 and 10 ms on one machine

One run each on 16 cores of a busy machine. The benchmark's link proxy adds 1.5 to 2 ms to each round trip.

| Load | Result |
|---|---|
| `--rate 6000 --keys 2400000 --skew 0.99 --round-trip-ms 4 --max-key-write-rate 40` | Commit p50 16 ms. Requests that avoid the 24 overloaded keys: **end-to-end p99 126 ms**, 0.85% aborts, no failure. The hottest key commits **27/s**, against a target of 40 |
| `--rate 15000 --skew 0 --round-trip-ms 10` | Commit p50 30 ms, of which 25 are two round trips. **Commit p99 67 ms, end to end 198**; 0.03% aborts, no failure, no election |

In the first, 5,128 attempts ended with `DISJOINT_INTERVALS`, nearly all on overloaded keys, where each can waste a turn. Their cause was not traced.
In the second, the slowest 1% waited longer in the client and on the links; key waits were 4% of their time.

With one session and one loop per node, the second load collapsed near 9,000/s. The probable cause is that a connection sends at most 256 KiB of requests per round trip.

### Why the hottest key stays below 40 commits a second

The simulator reproduces the first load: a commit p50 of 17.7 ms, and 26 to 28 commits/s. Its frames show each turn of the hottest key. All are followed by one round trip of 5.6 ms for the prepare and the next grant.

| Turns | Share, % | From the grant to the prepare, median ms |
|---|---:|---:|
| Committed after one round of reads | 76 | 21.7 |
| Committed after a wait at a second key | 8 | 42 |
| `DISJOINT_INTERVALS`: a warm key that it only read was overwritten, while a reader raised its `lower` on another | 14 | 21 |

Even transactions with two cold keys take 21 ms, the longer of the previous commit and their own reads. So **37 commits/s is the bound at this latency,** whichever transactions go first. A queue delay that grows with
the key count gave 24 and 27/s: the first 100 waiters arrive before their session knows of the queue. Only shorter rounds help, and 40/s needs a commit p50 of about 11 ms with today's share of lost turns.

Real processes still miss both limits. One run of the first load on 16 cores had a commit p50 of 16 ms, **24 commits/s of the hottest key, and an end-to-end p99 of 152 ms** for the requests that avoid overloaded keys, with no failure among them.
Two runs on 8 cores, where the generator shed requests, had 26 and 21/s, and 204 and 301 ms.
