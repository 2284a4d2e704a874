# Waits behind contended keys at the customer's peak

## Problem

At 150,000 reservations a second with plain reads, the end-to-end p99 was 105 to 115 ms on quiet hosts, against a limit of 100. On busy hosts it was 688 ms, and the slowest 1% spent 1.3 of 2.0 s waiting for intents
([the runs](customer-peak.md)). The guess was that stalled clients hold intents, and that convoys spread from hot keys.

## The limit

The key of rank `k` is offered about `70 / k^0.45` writes a second, and 1.75 times as many reads. Let `R` be the commit median: a client's round trip of `0.6 R`, and a replication of `0.4 R`.

| Quantity | Value | At `R` = 21 ms |
|---|---|---|
| A transaction alone | `2 R` | 42 ms |
| A writer's turn, since no application may see an undecided value | Two client round trips and a replication: `1.6 R` | 34 ms, or 30 commits/s |
| Requests that write a saturated key | The 7 hottest keys | 0.2% |
| Requests that meet an owner or an undecided writer | `123² * sum(k^-0.9) / 150,000` per second of an intent, and 57% of that per second of a vote | 10% |
| One collision | Adds up to `1.7 R` | 78 ms in all |

So saturated keys take a fifth of the slowest 1%, and one collision fits into the limit. The p99 is set by requests that are delayed twice.

## Method

`ContentionExperiment` runs the production classes with each key's true rate. It keeps the 31 hottest keys and a sample of the others, and weights the results. It reproduces the quiet hosts: a commit p50 of 20 ms, and an end-to-end p99 of 107.
A run takes a minute, and its share above 100 ms varies by about a fifth. So policies were first compared in a temporary event model of 120 lines, with five times the sample and a run of 3 s. All times are simulated, and each cell is one run.

**Wrong guess: the hot keys.** Half of the requests above 100 ms had no key with over 1.5 writes a second. Their frames showed one tentative wait of 50 to 95 ms, behind an owner that was stalled or itself waiting.

## Options

Cells give the model's end-to-end p99 in ms, and in parentheses the percentage above 100 ms (quiet) or 180 ms (busy). On busy hosts `R` is 25 ms, and 2 of 25 clients stall for a fifth of the time.

| Policy | Quiet | Busy | Aborts on quiet hosts, % |
|---|---|---|---|
| Before | 90 (0.73) | 156 (0.70) | 0.35 |
| Hints, for comparison | 73 (0.34) | | 0.04 |
| No tentative claims | 98 (0.91) | | 2.6 |
| A waiter releases its other intents | 99 (0.98) | | 0.43 |
| A first attempt's lease is `1.3 R` instead of `5 R` | 83 (0.60) | | 0.44 |
| Fresh requests pass late ones, for up to 2.5 s | 92 (0.77) | | 0.28 |
| A waiter gets the value instead of reading again, and owners commit at their read's version | 101 (1.02) | | 0.45 |
| **A:** a tentative wait ends after `1.3 R` instead of `4.5 R` | 79 (0.57) | | 0.56 |
| A, with the short lease | 80 (0.63) | 156 (0.72) | 0.64 |
| A, and an attempt restarts before it writes a key without its intent | 81 (0.55) | 144 (0.63) | 0.85 |
| A and **B:** a first attempt that writes behind an undecided writer is rejected at once | 79 (0.51) | 143 (0.64) | 0.57 |
| A and **C:** every blocked leader collects the votes | 76 (0.48) | 140 (0.57) | 0.50 |
| A, C, and the repeated read needs no barrier | 72 (0.41) | 134 (0.50) | 0.44 |
| A with `1.7 R`, and B | 80 (0.51) | 142 (0.65) | 0.49 |
| **Chosen:** the same, and C only for a decision that takes 1.5 times the mean | 81 (0.51) | 140 (0.62) | 0.50 |
| D: the same, and C also for a key with several waiters (`fe20a2a5`) | 80 (0.48) | 138 (0.59) | 0.48 |
| D, and fresh requests pass late ones | 80 (0.42) | 135 (0.53) | 0.40 |
| D, and no pacing for a transaction that has waited | 73 (0.33) | 130 (0.49) | 0.37 |

- A shorter wait beats a shorter lease, which takes the owner's exemption from its own promise and so causes second rounds. Releasing intents adds a round of reads to each wait.
- Collecting for every blocked request covers 7% of the commits, and would add about a third to a leader's packets. D covers 0.8 to 1.4%, and the chosen rule 0.3 to 0.6%.
  D was built first. It gains only 1 to 3% of the p99, and on real processes at `--skew 0.99` it gained nothing and cost 15% of the servers' CPU. Collecting late votes matters only with long stalls, for 3 to 4%.
- Passing late requests raises the p99.9 from 1.7 to 2.7 s. A simpler form, a queue delay of 300 ms after a refusal, gained nothing on the production classes.
- A read without a barrier lags behind the previous commit when plain readers raise its version. At `--skew 0.99` it raised the p99 from 110 to 138 ms.
- Skipping the pacing is the largest gain left. It would add an estimated half to a client machine's packets, and [packets decide](customer-peak.md#the-second-question) the latency there, so it needs a run on separate machines.
- Reading prepared values would shorten a turn to one round trip, but breaks the promise that no uncommitted data is served. It was not modeled.

## Safety of collected votes

The collector applies the decision function to votes that are durable and verified, its own included. Votes are final, so it derives what the client and every resolver derive.
Its query creates no record, so it rejects nothing, and a record on a deferred participant still proves a second round. It never asks those participants, and a deferred participant does not collect.
It informs no other shard; their resolvers get the decision as this shard's state. A home shard keeps a collected outcome for 24 hours, like one from a client.

**D had a bug,** which 1 of 900 seeds found. It asked before its own vote had committed, and counted on that vote only for a decision that it derived itself. A deposed leader voted on a delayed copy of a prepare request,
and adopted the decision that another shard reported from its successor's vote. That was outside its own interval, so the node stopped at an invariant. A collection now starts after the own vote has committed.

## Result on the production classes

| Load | End-to-end p99 before and after, ms | Above the limit, % | Aborts, % | Hottest key, commits/s |
|---|---|---|---|---|
| Quiet hosts | 107; 85 | 1.29; 0.60 | 0.36; 0.61 | 29; 30 |
| Quiet hosts, seed 2; the first run lasted 3 s instead of 8 | 110; 88 | 1.29; 0.77 | 0.45; 0.84 | 29; 29 |
| Busy hosts | 167; 146 | 0.71; 0.67 | 0.60; 0.97 | 22; 22 |
| With D: quiet hosts | 107; 84 | 1.29; 0.52 | 0.36; 0.57 | 29; 30 |
| With D: busy hosts | 167; 146 | 0.71; 0.58 | 0.60; 0.77 | 22; 24 |
| With D: 6,000/s on 2.4 million keys, clients stalled for half of the time | 274; 237 | | 0.81; 1.37 | 12; 14 |
| With D: 20 times the contention without a hot key | 76; 75 | 0.24; 0.20 | 0.51; 1.97 | |
| With D: `--skew 0.99` with hints and `R` = 16 ms, requests that avoid keys over 40 writes/s | 95; 89 | 0.84; 0.62 | 0.68; 0.56 | 28; 28 |

The price is aborts, above all under dense contention. With stalls like those of the run with 688 ms (a commit p99 of 123 ms), the model's p99 falls only from 416 to 400 ms, and no variant gets below 360:
most of the slow requests then use no hot key.

The hottest key at `--skew 0.99` gains nothing, because its turn is bounded by the next owner's own round of reads. [That bound](hot-keys.md#why-the-hottest-key-stays-below-40-commits-a-second) stays below 40 commits a second.

## Real processes

Single runs of 20 s on a busy machine, at 6,000/s on 2.4 million keys.

| `--skew 0.99 --round-trip-ms 4`, 16 cores | Commit p50, ms | End-to-end p99 of requests that avoid keys over 40 writes/s, ms | Hottest key, commits/s | Server CPU, µs |
|---|---|---|---|---|
| Before | 16.8 | 168 | 22 | 689 |
| D | 18.6 | 176 | 22 | 793 |
| Chosen, in a later build with other changes | 16.1 | 168 | 24 | 554 |

**Both limits are still missed.** The keys that are offered 25 to 40 writes/s are beyond that capacity, and about 240 attempts a second end with disjoint intervals, most of them after a turn on an overloaded key.
The load generator shed 0, 48 and 379 requests in the three runs, for a reason that was not traced. In the last, 0.8% of the requests that avoid overloaded keys therefore count as failed.

With D, 80 blocking sessions with plain reads on two cores committed 48% of the offered load, with 0.47% aborts. The chosen policy on one core committed only 5% of it, with 0.62% aborts.
Neither run had exactly 70% of the CPU that its clients need.

## The next owner collects the votes (reverted)

Commit `0bec3377` has this design, F below. **It broke real-time order, and was reverted.** Only E, the retry's queueing, remains. The next three sections describe that commit.

### The steps of a turn

Let `c` be a client's round trip with its pacing, and `r` a replication with its round, so that `R = c + r`. At full scale `c` is about `0.6 R`. A turn lasts from one writer's vote to the next one's, and has two parallel paths:

| Path from the previous vote to the next prepare | Without F | With F |
|---|---|---|
| The value | Replication, the writer's reply and decision, the read's reply and the prepare: `r + 2c` | The grant and a query of the votes, their replies and the prepare: `max(c, r) + c` |
| The other keys, read again | The grant and the reads, their barrier, the replies and the prepare: `r + 2c` | The same as the value |
| The writer's decision, for which the next vote waits | Part of the first path | `r + c` |

So shortening either path alone gains nothing, which explains the result of D above. Together they save `min(c, r)`: a turn takes `1.2 R` instead of `1.6 R`. No turn is below `R` while the application sees only committed values and the client decides.

| Option | Verdict |
|---|---|
| No pacing for a transaction that has waited | Not built. By arithmetic, 4% of the transactions with 35 unpaced packets each add 7,000 a second to a leader's 12,500, and ten times its rounds |
| The key's leader collects the votes | Not built again. It adds about 5,000 packets a second between leaders |
| **The next owner's client collects them** | Its queries travel in the packets of its repeated reads, and add no packet at full scale |

The grant carries the writer's id, participants and value. The value stays inside the session until the votes imply the commit. Counters, values with a TTL, deletes, values over 4 KiB, and requests with several keys of one shard take the earlier path.
So does a handover whose writer aborts, needs a second round, or is not decided within two request latencies. That costs one more round trip than before.

A saturated session also takes the earlier path, and so does a transaction with a timeout below 300 ms. Without that rule, a simulated session whose loop is the bottleneck committed 1,603 instead of 1,681 a second (means of 8 seeds), and three cases of `OverloadTest` failed. With it, the mean is 1,670.

### Safety

- **Committed:** the client applies the decision function to durable votes, like a resolver, and changes no participant.
- **Fresh:** the leader sends the write only after a barrier that it logged after the request arrived. So each earlier acknowledged write is in its state, and the writer's valid vote follows that, even if a successor has logged it.
- **A repeated read needs no barrier of its own.** Its first read, or a version query during a long wait, gave a version that a deposed leader cannot cover without knowing those writes. The read waits until an entry covers that version, and for all writers.
  Its promise may be older than the cluster time, so the attempt defers no reads.
- A prepare that has read the undecided write waits for its decision. **Wrong guess:** that the validator did so already. It rejected the read as stale, and the first run had 0.4 points more aborts than before.

Twice 500 new seeds passed, with 2,439 such grants. A client that was patched to use aborted values failed three of about 30 seeds.

**This argument missed the promise.** A read also keeps later writes of its key above its start, and the handover promised nothing. A test on real processes found the cycle in 29 of 150 rounds:

1. Y reads `j`. W reads `k` for update, and another key that is then overwritten. X writes `j`, and is acknowledged.
2. T begins, and queues for `k`. W commits below X, and T gets its value by the handover.
3. Y overwrites `k` unread, below X because of its stale read. T writes another key, and commits below Y, and so below X.

The fix is small: the grant raises the key's read version to that of its barrier, unless the barrier's time is disproved, and a version query verifies its time like a read.
With it, that test had no violation in 150 rounds. It came too late for a full check, and the random workloads had not found the bug, so the design was removed instead. `HandoverOrderTest` keeps the sequence.

### Results in the simulator

A temporary copy of `ContentionExperiment` had hosts between its two settings: a commit p50 of 23 ms and a p99 of 38 ms. Each row is the mean of 12 seeds of 5 s. The standard error of the share above 100 ms is about 0.04.

| Policy | End-to-end p98, p99, p99.5, ms | Above 100 ms, % | Aborts, % | Hottest key, commits/s |
|---|---|---|---|---|
| Before | 89, 104, 137 | 1.17 | 0.80 | 24 |
| **E alone:** a retry queues for the key of its conflict before it claims others | 88, 101, 141 | 1.03 | 0.74 | 24 |
| F alone: the next owner collects the votes | 85, 100, 128 | 1.02 | 0.71 | 31 |
| E and F | 84, 98, 127 | 0.93 | 0.66 | 31 |
| The same, without the fresh versions during a long wait | 83, 97, 131 | 0.89 | 0.64 | 26 |
| The same as E and F, with hints | 74, 86, 102 | 0.54 | 0.06 | 32 |

Those runs found the fresh versions with plain reads. `0bec3377` sends version queries instead, which carry no value and raise no promise; one run of it gave 33 commits/s. Once its queue has formed, a turn of the hottest key takes about 26 ms.

With hints at `--skew 0.99`, 6,000/s and a commit p50 of 17 ms, E and F gained nothing in two seeds of 4 s: the hottest key committed 25 and 29 times a second instead of 29 and 27, and the requests that avoid keys over 40 writes/s had a p99 of 98 and 99 ms instead of 96 and 94.
Most turns there wait for a writer of another hot key. Three runs of that load on real processes are void: the host withheld a third of the CPU, and the commit p50 was 92 to 141 ms with and without the change.

Two thirds of the requests above 100 ms had aborted once, half of them on keys with under 8 writes a second. Their traces mostly showed a tentative wait that expired 1 to 10 ms before the owner's vote.
**Wrong guess: a longer wait would save them.** A waiter keeps its other intents, so every longer wait spreads. All rows have E and F:

| Change | p98, p99, p99.5, ms | Above 100 ms, % | Aborts, % |
|---|---|---|---|
| A tentative wait of 3, 4 and 6 request latencies instead of 2 | 91, 107, 130; 95, 113, 130; 96, 116, 138 | 1.38; 1.68; 1.72 | 0.52; 0.45; 0.42 |
| 4 latencies, also behind exclusive waiters; and up to three waiters | 97, 115, 134; 106, 121, 144 | 1.77; 2.46 | 0.45; 0.48 |
| One tentative waiter instead of two | 82, 97, 124 | 0.90 | 0.69 |
| An exclusive short wait of 3 and 2 latencies instead of 5 | 84, 96, 127; 84, 98, 126 | 0.87; 0.92 | 0.63; 0.65 |
| The latter, with a tentative wait of 1.5 and 1 | 81, 99, 130; 80, 106, 127 | 0.97; 1.17 | 0.81; 1.12 |
| The latter, and an attempt restarts before it writes a key without its intent: a tentative wait of 2, 1 and 0.5 | 85, 105, 124; 87, 99, 116; 86, 97, 114 | 1.21; 0.96; 0.88 | 1.17; 2.13; 3.55 |
| The same without E: a tentative wait of 1 and 0 | 82, 95, 113; 83, 97, 116 | 0.83; 0.88 | 2.31; 5.25 |

No setting is clearly below 96 ms without several times the aborts, so the constants stay. **What stands in the way** is that a plain read does not say whether a write follows: hints alone gain another 12 ms.

## On a quiet machine

Three alternating pairs of 15 s after a warm-up of 12 s, with servers on 16 of 32 cores and no history check. No run that finished had a violation.

| Load | Figure | `204d454c` | `9073c756` |
|---|---|---|---|
| 6,000/s, 2.4 million keys, `--skew 0.99 --round-trip-ms 4` | Hottest key, commits/s | 23.7, 27.5, 25.5 | 25.8, 28.7, 29.0 |
| | End-to-end p99 of requests that avoid keys over 40 writes/s, ms | 194, 113, 117 | 120, 135, 106 |
| | Failures of all requests; none of those that avoid such keys | 18, 16, 15% | 15, 16, 17% |
| The same rate and keys, 80 blocking sessions with plain reads and a proxy on 2 cores | Aborts | Not run, 0.02%, 0 | 0.002, 0.02, 0.13% |
| | End-to-end p99, ms | Not run, 21, 15 | 17, 14, **243**, with 4.1% failures |
| 15,000/s, 6 million keys, `--skew 0 --round-trip-ms 10 --loops 2` | Commit p50 / p99, ms | 34 / **108**, 28 / 36, 28 / 35 | 29 / 41, 28 / 34, 28 / 35 |
| | End-to-end p99, ms | **214**, 83, 83 | 90, 82, 83 |

**The hottest key still misses both limits.** The blocking clients needed only 1.2 of their 2 cores, so that load does not show clients with 70% of the CPU that they need.
The host withheld 366 s of CPU time from the first repetition of `204d454c`, which timed out in its first verification and before its last load. The third of `9073c756` lost 21 s; whether that caused its failures is unknown.
