# What a commit costs a client machine

## Problem

On 90 servers, the customer's profile cost a client machine 511 µs per commit, and asynchronous sessions 145 µs (`customer-peak.md`). The aim was 0.6 times the CPU of `678d0f45` in both forms.

## Method

Real nodes do not fit beside the sessions on 8 cores. Scripted ones on one core answer for 30 leaders with 300 shards, after 12 ms and in rounds of 4 ms. With 80 sessions on virtual threads at 6,000/s and
a proxy with 3 loops, that gave 481 and 491 µs, close to the full scale. The asynchronous case has one session at 8,000/s and 3 leaders. The virtual machine was busy, and equal runs differed by up to 20%.
So pairs ran at once on 4 cores each, the blocking ones at 3,750/s with one proxy loop. Figures are single runs of 6 s unless they are listed.

## Roofline

| Per commit of the customer's profile | Minimum | Measured |
|---|---|---|
| Java code of a session | 17 to 20 µs, in a loop without sockets or waits, at any concurrency up to 600 | About 140 µs, by the profile. An asynchronous session needs about 50 |
| Socket calls of a session | 3 writes and 2 reads | These, and the calls of the JDK's poller: about 60 µs |
| The proxy | 3 reads and 2 writes, and 0.8 writes to nodes: about 70 µs | 177 and 181 µs with three threads, 120 with one |
| Context switches | 2, and the generator's | 2.9 and 3.1 with virtual threads; 6.6 with platform threads, of which 5.2 are the callers' |

**The same code is 2.5 to 7 times slower after a wait.** The samples are on the first access to each object, even to one that the same thread wrote 1 ms earlier.
**Wrong guess:** the 17 KB that a commit allocates evict its state. A young generation of 6 MB left the loop at 58 against 62 µs, and 10 MB of live state cost the loop without waits only 3 µs.

While calls overlap, each phase costs two wake-ups: either the poller wakes the owner of a reply, or the owner wakes a successor to poll. One would need a thread to arm the selector of a sleeping one, which the JDK's selector cannot do.

## Changes

| Change | Gain |
|---|---|
| The loops of a proxy share threads, like those of a node | 166 instead of 177 µs, and 0.35 instead of 0.61 switches. The median rose by about 1 ms. That build also had the prefetching below, which gained nothing |
| A busy session skips the poll just before its next write | Loop: 59 instead of 63 µs, and 0.08 instead of 0.16 switches. The end-to-end median rose by 0.6 ms |
| Routes without a lock, a phase as a bit set, recent decisions in linked lists, one list of open calls, no arrays for a shard's only key | Not isolated. Blocking: 393 instead of 444 µs in one pair, but 393 against 396 in another, which had only the first three and the prefetching. Asynchronous: none |
| The last two rows | Asynchronous loop: 57 and 48 instead of 64 and 53 µs |

The first lists of recent decisions were dropped only when a shard had been idle for 50 ms, so a busy route kept up to 128 for the collector to copy. They now rotate by age. That was found by reading, and not timed.

## No gain

| Attempt | Result |
|---|---|
| One pass over each read that loads the connection, the request and its route | Asynchronous loop: 66 and 63 instead of 61 and 58 µs. The proxy: 144 against 143. An iteration had too many instructions and branches for its misses to overlap |
| The same in short loops, one link of the chain at a time, also over a transaction's keys | 52 and 55 instead of 57 and 57 µs, which is 4% of the client. Left out, for its hooks in eleven classes |
| Writes every 2 or 2.9 ms instead of 1.44 | 60 and 58 against 59 µs, for 2 ms more latency |
| The sweep timer keeps each route's due time in an array | It would save at most 2.5% of a session. A stale time causes an early sweep, which postpones the next by 5 ms. Two simulated failovers missed their limits, and passed without it on a later commit |

## Result

32 cores, 3 nodes with 5 loops on 16 of them, 15 shards, 4 million keys, three alternating runs of 10 s. Each build used its own `bench`, whose generator does the same work per request; the newer one also samples traces.

| Client CPU per commit, µs | `678d0f45` | `5e1d1b91` | Ratio of the medians |
|---|---|---|---|
| 24,000/s, `--sessions 320 --blocking --proxy --no-hints` | 477, 463, 467 | 210, 202, 244 | 0.45 |
| 40,000/s, asynchronous | 93, 88, 75 | 68, 59, 67 | **0.76, a miss** |

Most of the first ratio is from `blocking-sessions.md`. In the second case, the generator and the compiler take about a third, which no change of the client affects.

**48,000/s from 640 sessions collapsed in all three runs,** to 15,100 to 16,100/s with 42 to 44% aborts. At 210 µs, that rate needs 10 of the 16 client cores while four processes still compile.
One run at half the size on a busy machine reached its rate, but with an end-to-end p99 of 0.4 to 1 s, and then collapsed when a profiler was attached. In that state the background threads took 50 instead of 8 µs, and the collector 29 instead of 4.
Its slowest 1% waited 85% of their time for intents: these runs have a fifth of the customer's keys per transaction and second. Rates between 24,000 and 48,000/s were not tried.

### Forty processes on Java 17

Each has one session on platform threads at 75/s, with the default compilers and the serial collector. They share 12 cores with their proxy, and 3 nodes have 4. Both builds ran the same generator, which makes
the reservation's plain reads and writes and verifies nothing. One run each of 15 s, after 130 s, on a busy machine, without a failure.

| Per commit | `678d0f45` | `6f31d3f1` |
|---|---|---|
| Sessions; proxy, µs | 1,033; 447 | 828; 165 |
| Compilers, which had not finished, µs | 451 | 529 |
| Context switches without them | 16.5 | 6.1 |
| End-to-end p50 / p99 of the median process, ms | 5.8 / 21.7 | 6.6 / 13.5 |

That is 0.67 times the release, or 0.79 with the compilers, so **separate processes do not confirm 0.6**. They run their own copies of the code, and cost four times as much as sessions that share a process.
After a warm-up of only 40 s, the compilers saturated the cores, and calls failed in both builds: 1,325 in the release, and 7,448 in the newer one.

## Not built

By the profile's shares, not measured:

- **The proxy routes,** and a session sends one message per phase. A session's 300 routes and 60 connections are always cold, and a shared router is not. That could save about 85 µs, but nodes would need a message for a session's death.
- **Requests in shared memory,** which the proxy polls anyway. That saves three writes and three reads, about 50 µs.
