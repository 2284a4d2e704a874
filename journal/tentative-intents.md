# Intents without hints

## Problem

Applications read with `get` and then `put`. Two such transactions that overlap on a key read the same version, and one aborts. A
temporary driver ran the reservation workload on the production classes in the simulator: 3 nodes, 24 shards, 8 sessions, a fixed hot set
and 3.5 measured seconds. All times here are simulated. Differences of 10% in a p99 are noise.

The uniform load is 2,000/s on 40,000 keys, 20 times the average contention, with a commit p50 of 12 ms. It had 19.4% aborts and an
end-to-end p99 of 115 ms without hints, 2.1% and 85 ms with them, and 42 ms without contention.

Which of its keys a reservation writes is random, so nothing can predict that. A session can only know that about half will be written.

## Options

Each option claims all keys of the first attempt. Uniform load, seed 1:

| Option | Aborts, % | p99, ms |
|---|---:|---:|
| Take a free intent, but never wait | 15.9 | 114 |
| Wait if nobody else waits | 6.6 | 139 |
| The same, and the holder rejects younger writes, as with hints | 9.2 | 150 |
| Wait behind up to two others | 8.2 | 245 |
| Wait if nobody else waits, with H: a holder that only reads votes an `upper` if the key has a waiter | 5.2 | 124 |
| The same with I instead: a waiting read logs its barrier at its arrival | 5.6 | 129 |
| With H and I | 3.9 | 105 |
| With I, and every holder that only reads votes an `upper` | 5.2 | 124 |
| With H and I, but a waiter behind a writer gets its value instead of reading all keys again | 6.9 | 155 |
| With H and I, behind at most one other | 2.9 | 142 |

H and I make the handover from a holder that did not write nearly free: the next read has its barrier already, and the next prepare
waits for no decision. Unbounded waits form convoys, because a waiter holds its other keys. Bounds, with H and I and seed 2:

| Bound | Aborts, % | p99, ms |
|---|---:|---:|
| No other waiter | 4.5 | 109 |
| One other waiter, 20 ms | 4.4 | 105 |
| **One other waiter, 30 ms** (half a lease) | 2.6 | 100 |
| Eight other waiters, 25 ms | 3.1 | 104 |
| One other waiter, which takes the intent over after 20 ms | 3.6 | 99 |

A tentative claim also never queues behind a definite one. That took the p99 from 129 and 118 ms to 119 and 107, for two seeds.

## Result

| Load without hints | Aborts before and after, % | p99 before and after, ms |
|---|---|---|
| Uniform | 19.4; 3.6 and 2.6 | 115; 119 and 107 |
| Skew 0.99 at 4,000/s, requests that avoid keys over 40 writes/s | 11.3; 5.4 and 6.0 | 114; 131 and 142 |
| Full scale, only the requests that access the 60 hottest keys (prototype) | 21.2; 10.0 | 883; 861 |

Aborts fall, but **the p99 does not**: a wait behind a writer takes about as long as an abort and its retry, and half of the waits are needless.
On an overloaded key, the first attempt still aborts, and the retry queues. One budget for all waits of an attempt gained nothing, and retries
that take a tentative intent over at once added 2 points of aborts. With a commit p50 of 10 ms, the uniform load keeps the limits: 1.0 to 1.3% and 63 to 73 ms for three seeds.

Real processes agree. On an 8-core virtual machine that lost 16 to 20 core-seconds per run to its host,
`bench reservation --no-hints --skew 0 --rate 3000 --keys 60000 --round-trip-ms 3.5` had 20.0% aborts and a p99 of 128 ms before. After, it had
2.4% and 3.5%, and 108 and 130 ms, with a commit p50 of 13 to 14 ms.

The session enables the claims for a body that has had a conflict in the last minute, and only for its read calls of which a third of
the keys were written. Other transactions behave as before. The shard needs no list of contended keys, because a free intent delays nobody.

At first, a leader that limited admission got no tentative claims. At three times the peak rate with timeouts of 150 ms, ten seeds had a goodput of 1,409 to 1,682/s without any such claims,
704 to 1,685 with them, and 1,385 to 1,718 with this exception. After throttling began later (`ff5e479b`), the mean was 1,355 without claims and 1,261 with them, even when
they paused for 1 s after each sign of overload. So a transaction whose timeout is below 300 ms, twice the longest tentative wait, makes none.

## Long transactions

After two conflicts an attempt claims all that it reads. Those claims were exclusive, so long transactions that only read a key queued for
each other, were refused, released everything and went stale. They now share the intent. Eight transactions of 400 reads and one write,
0.5 s apart, beside the uniform load with hints:

| Keys per call; choice | Attempts before | Attempts after |
|---|---|---|
| 2; uniform | 3 to 6, up to 7.1 s | 3, up to 3.2 s |
| 10; half from the hot set | 3 to 7, up to 4.0 s | 3 to 4, up to 1.4 s |
| 2; half from the hot set | 3 of 8 time out | 3 to 6, up to 8.5 s; none of 32 times out with four seeds |

In the last load, four such transactions overlap, and each reads a quarter of the hot keys. Sharing alone did not fix it:

| Cause | Change |
|---|---|
| Older short transactions took shared intents over | Only a renewed claim does. That took the second load from up to 12 attempts to 4. |
| One hold of 2 s inflated the estimated wait, and the refusal released everything | A renewed claim gets the optimistic estimate. |
| Up to 450 intents per run expired while their holder waited at another key | An attempt also renews while a claim may be queued. |

The last two together took the timeouts from 6 of 24 to none. A wrong guess from single runs was that they gain nothing; counting
the takeovers and refusals showed the causes. Writers still wait for as long as a long transaction holds their key: in the last load, a third of the others took over 100 ms.

## The hottest key

At 10,000/s and skew 0.99 with hints, the requests that avoid overloaded keys had a p99 of 74 ms, but the hottest key committed only 28 times a
second. Its queue fills within 0.2 s, when the known waits for other keys are still short, so the queue delay did not
sort out the transactions that need two overloaded keys.

| Policy | Commits/s of the hottest key |
|---|---:|
| A queue delay of 3 times the known wait | 28 |
| **30 times** | 33 |
| 100 times | 32 |
| 30 times, up to the whole remaining wait instead of half | 35 |
| 30 times, and queue again if the delay has doubled after 250 ms | 36 |

The fourth lets a transaction starve, and the fifth adds a mechanism. **None reaches the target of 40** at a commit p50 of 12 ms.

## Slow clients

On 90 servers, plain reads had 8.6% conflict aborts and hinted ones 0.3% (from the design documents). One machine whose clients had half of the CPU that they needed
showed 15% against 2.5%. The first guess was that a session with 75 transactions a second learns too slowly. It does not: it needs one conflict a minute. The causes were:

1. Any admission threshold switched the claims off, and a slow proxy raises one. So they ended exactly when transactions were longest.
2. A claim waited for half of a lease that the leader sized by its own mean latency. A slow holder outlasts that.
3. The lease itself expired under a client that is slower than the others, also with hints.
4. The leader's latency estimate ignored samples above 50 ms, so on a slower cluster a prepare timed out behind a healthy holder.

The driver ran 600/s with the customer's conflict rate and no hot key, one seed. Clients had 8 ms more delay, and paused for half of the time, for a commit p50 of 34 ms.
*Dense* is ten times that contention at a commit p50 of 13 ms. *Top* is the 100 hottest keys of 6,000/s on 2.4 million keys, as a share of all attempts.

| Policy | Aborts, % | Dense: aborts, %; p99, ms | Top: aborts, % |
|---|---:|---|---:|
| Before | 0.79 | 3.3; 116 | 1.36 |
| Hints | 0.30 | 2.1; 88 | 0.08 |
| **Wait for five of the session's request latencies** | 0.32 | 2.5; 127 | 1.22 |
| The same behind up to three others, of any kind | 0.22 | | 1.17 |
| Queue like a hinted read, and read without the intent instead of a refusal | 0.08 | 13.0; 439 | 1.09 |
| The same, and an older waiter takes the intent over | 0.03 | 4.7; 242 | 1.10 |

One rule for both kinds of claims would be simpler, and is best without convoys. It collapses in the dense load, so the bound of two waiters stays.
No policy helps on keys that are saturated: each writer there aborts once, because only a queue for all readers could find it earlier. That would
double the requests that wait for seconds, so **plain reads keep about one point of aborts more than hints wherever the hottest keys are saturated.**

| Further change | Load | Aborts before and after, % |
|---|---|---|
| A claim asks for a lease of five of its session's latencies | One client of eight has a round trip of 42 ms | 2.0, 1.4; with hints 1.6, 0.7 |
| A sample of the leader's latency may be three times the mean | Commit p50 75 ms | 2.7, 2.4 |
| The same | Commit p50 210 ms; runs of 10 and 6 s | 48, 35 |
| Leases of up to 1 s instead of 300 ms (dropped) | The last two loads | 2.4, 2.9; 35, 33 |

At a commit p50 of 200 ms, hinted reads abort 15% too. A client machine that is short of CPU must therefore refuse work instead of queueing it.

### Real processes

`bench reservation --sessions 80 --blocking --proxy` with 400 keys per request and second, on a busy machine, one run each. *Before* is the same build with the old rules.
The client became cheaper between the rows. Cells give conflict aborts, and in parentheses the commit p50 in ms:

| Clients | Plain reads | Before | Hints |
|---|---|---|---|
| 6,000/s on 2 cores, 72 to 80% busy | 0.004% (7) | 0.01% (7) | 1.1% (15); the run had a backlog |
| 6,000/s on 2 cores, 84 to 88% busy | 0.87% (16) | | 0.91% (19) |
| 7,500/s on 2 cores, saturated | 16% (183); 4,400 commits/s | 25% (141); 6,300 commits/s | |
| 6,000/s on 1 core, about 70% of what they need | 8% (92); 650 commits/s | | 6% (81); 500 commits/s |

So plain reads now abort about as often as hinted ones, but **a saturated client machine misses the target of 2.5% with both.** Its latency rises to seconds, and its goodput
collapses. Whether the new rules caused the lower goodput of the third row is unknown; a saturated client in the simulator had 23% failures with them, and 20% before.

## Long transactions and overloaded keys

At full scale, 112 of 360 transactions that read 400 keys failed (from the design documents). About 30% of such transactions read one of the eight overloaded keys, which fits, but
that run's causes are unknown. In the simulator they ran two unprotected attempts, and then waited seconds in such a key's queue while they blocked their other keys.

An attempt with eight read calls is now protected after one conflict, and a shared claim goes to the front of the queue. The writers then get the key for as long as the reader had it.
Both changes were measured together, with 20 transactions beside the 20 hottest keys at a commit p50 of 25 ms:

| Keys per call | Before: attempts; p90, s; timeouts | After |
|---|---|---|
| 10 | 35; 5.3; 1 | 27; 2.4; 0 |
| 4 | 36; 8.3; 0 | 29; 5.7; 0 |

The price is that keys are blocked earlier. Where eight such transactions covered a fifth of the hot set, 5.5% of the other requests took over 100 ms instead of 3.8%,
and with two keys per call 18% instead of 11%. Reading the 400 keys in one call needs none of this: it took 54 ms, without an abort.

## Adds to many counters

A prepare waits for one key at a time, so readers could always hold another of its counters. A protected attempt now claims them tentatively, without waiting.
Readers of a claimed key vote an `upper`, which the add passes. An exclusive claim would make younger adds wait.

## The records of the remaining aborts

A temporary driver classified each abort by its frames, in the simulator. With 6,000/s on 2.4 million keys and a commit p50 of 68 ms, plain reads had 2.2% aborts and hinted ones 0.06%, with the same end-to-end p99 of 5 s.
Of the plain reads' aborts, 84% were first attempts that wrote one of the 24 hottest keys. Those take 7 commits a second at that latency, and are offered up to 16. So the tentative claims still work, but the keys are saturated, and
the share of saturated keys follows the latency:

| Key rates of the full scale; commit p50, ms | Aborts, % | Above 100 ms, % | End-to-end p99, ms |
|---|---:|---:|---:|
| 20 | 0.27 | 0.45 | 81 |
| 27.5 | 0.57 | 1.46 | 112 |
| 27.5, with hints | 0.08 | 0.92 | 98 |
| 27.5, longer stalls of the clients | 0.63 | 2.27 | 127 |
| The same, behind no other tentative waiter | 0.87 | 1.97 | 124 |
| The same with two waiters, and the holder commits at the time of its read, so that a waiter gets the value without reading again | 0.70 | 2.24 | 140 |

A transaction that arrives just after a writer's read needs almost four rounds, with or without hints. So **the end-to-end limit needs a commit p50 of about 22 ms or less,** and no variant changed that.

| Not built | Reason |
|---|---|
| Plain readers queue on a saturated key | Each would take a turn, which halves the key's commits, and wait for seconds. That spends the limits on latency and failures to save aborts, whose limit has room |
| A plain read never waits, and the attempt restarts if it writes a claimed key | Readers gain, but by arithmetic 3% of the attempts abort |
| A blocked leader collects the holder's votes itself | It saves a client's round trip per handover, but adds about a third to a leader's packets |
| A session predicts a release's writes from its booking | It would halve these aborts only because the benchmark runs both in one session |

Real clients that lack CPU are a different failure. On one core, 80 blocking sessions committed 445 of 6,000/s, and a body waited 2.4 s for the CPU between its read and its commit. No lease covers that; the [session's limiter](session-limiter.md) has to prevent it.
With that limiter, one run each: 0.6% aborts at 9,000/s on two cores, which committed 5,200/s; and 0.6% at 6,000/s on one core, which was still compiling and committed 340/s.

Beside the simulated traffic of the 100 hottest keys at a commit p50 of 19 ms, all of 40 transactions that read 400 keys and wrote one committed, in at most two attempts: within 1.7 s with 10 keys per call, and 3.9 s with 4.
