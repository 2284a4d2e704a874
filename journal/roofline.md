# Roofline of a reservation

A reservation has 7.5 participants, reads 6.5 values of 256 bytes and writes about 4.5 rows, on 3 replicas. Limits are estimates from
the unit costs below. "One machine" is 3 nodes on 16 cores at 48,000 to 54,000/s, and "90 servers" the run of 148,039/s in `full-scale.md`.

| Unit cost on these virtual machines | Value | Source |
|---|---|---|
| A packet on loopback, both ends | 13 µs | Design documents |
| A packet between machines, each end | 60 to 80 µs, nearly all outside the process | `full-scale.md` |
| A sync | 90 to 160 µs | `pacing.md` |
| A cache miss | 0.3 to 0.6 µs | Design documents |

| Per reservation | Limit | `baseline`, 7,500/s | One machine | 90 servers |
|---|---|---|---|---|
| Packets | One per pair of loops and round: about 1.3 on one machine with passes of 4 ms, and 5.5 on 90 servers with passes of 6 ms | 33 to 38 | 2.6 | 5.7 |
| Syncs | One per loop and round: 0.08 with 4 ms on one machine, 0.3 with 2 ms on 90 servers | 2.0 to 2.4 | 0.17 to 0.20 | 0.60 |
| Network bytes | 5.1 KB of values | Not measured | Not measured | Not measured |
| Engine writes | 13.5 rows, fewer where a key's versions share an entry | See `storage-layout.md` | 24 µs on storage threads, without compaction | Not separated |
| Allocation on servers | About 6 KB: one copy of each value per replica that handles it | Not measured | About 85 KB, from the collector's log | About the same |
| Server CPU | About 70 µs on one machine: 25 for packets and syncs, 14 for rows, 30 for ten misses per participant | 1,418 to 1,446 µs | 203 to 249 µs | 573 µs |
| Client CPU | About 30 µs | 258 to 261 µs | 82 to 98 µs | 121 µs |

## How the bottleneck moved

1. **Packets, syncs and wake-ups:** 45% of a loop. Pacing took server CPU from 608 to 524 µs, and client CPU from 197 to 105 (`pacing.md`).
2. **Heap growth** ended runs near their highest rate with pauses of up to 170 ms (`garbage-collector.md`).
3. **RocksDB:** over half of the rest. Write buffers took server CPU from about 410 to 230 µs at 25,000/s (`storage-layout.md`).
4. **Collector pauses and short rounds:** a large young generation, and rounds of 4 ms (245 to 221 µs).
5. **Now: cache misses on the loops.** The profile is flat, and hash tables lead it. An object that is a few ms old has left the cache,
   and a participant touches an estimated 100 lines on three replicas. The allocation profile is flat too: its largest site has 8%.

`a885797` (a key is one array) and `b61a04e` (one vote table per replica instead of three, and none for decided attempts) remove some of
those misses. **Their own gains were not isolated:** the one pair of runs, 431 against 389 µs for `b61a04e`, had a busy machine.

What is left to try: followers that keep a vote as a slice of its entry, tables of primitive arrays, one connection per node instead
of one per loop, and a leader's own entries sharing the sync of its peers' entries.

## `baseline` against `38628f5`

Three alternating runs of 8 s, 12 shards, 4 loops, nodes started with `cluster start` (so their heaps are not pre-touched).

| Offered | Commit | Commits/s | Commit p99, ms | End-to-end p99, ms | Server CPU, µs |
|---|---|---|---|---|---|
| 7,500/s | `baseline` | 7,500 | 12, 8, 19 | 34, 14, 39 | 1,426, 1,418, 1,446 |
| | `38628f5` | 7,500 | 7, 7, 6 | 14, 12, 13 | 1,105, 1,063, 1,110 |
| 40,000/s | `baseline` | 5,057, 5,723, 5,849 | 1,376, 1,188, 1,450 | Over 10,000 | 2,933, 2,663, 2,559 |
| | `38628f5` | 40,051, 40,075, 39,990 | 41, 53, 45 | 110, 133, 143 | 220, 235, 247 |

At a low rate, rounds are short and fixed costs still dominate.

## `baseline` against `9e31f06`

The same method, with runs of 15 s and six client processes, on a quiet host.

| Offered | Commit | Commits/s | Commit p99, ms | End-to-end p99, ms | Server CPU, µs |
|---|---|---|---|---|---|
| 7,500/s | `baseline` | 7,500 | 8, 13, 19 | 23, 22, 35 | 1,025, 969, 984 |
| | `9e31f06` | 7,500 | 4, 4, 4 | 8, 8, 8 | 756, 764, 741 |
| 40,000/s | `baseline` | 6,605, 6,581, 6,224 | 1,950, 1,892, 2,073 | Over 10,000 | 2,200, 2,241, 2,396 |
| | `9e31f06` | 40,006, 39,990, 40,277 | 17, 17, 30 | 34, 34, 207 | 164, 166, 170 |

A comparison of `54c4fc1` and `b074f8c`, meant to show the cost of membership and monitoring, ran on a host that withheld about 10 cores. Both
commits were overloaded at 40,000/s, with 502 to 718 and 389 to 710 µs per commit, so it shows nothing. `193f5a9`, which has those features,
used 209 to 229 µs at 48,000/s, against 211 to 249 before them on other machines.

## A burst, before and after the windows per endpoint

25,000/s, and 144,000/s for 5 s; three alternating runs. The later commit also has the longer rounds.

| Commit | Commits/s in the burst | Back within the limits after |
|---|---|---|
| `f69987e` | 32,701, 39,405, 40,075 | 2 s, and twice not within the remaining 7 s |
| `0ab1cfc` | 51,064, 61,950, 56,593 | 2 s each |

## After request polling, prefetching, shared syncs and node admission

`request-polling.md`, `leader-cache-misses.md` and `replica-path.md` give each change's own gain, on 8-core machines and mostly from single pairs.
These are all runs on 32 cores: 3 nodes with 5 loops on 16 of them, 15 shards, 1M keys and `--skew 0`, for 10 to 20 s unless stated.
Steal is the CPU time that the host withheld during a whole run of 45 to 115 s. The machines differ between rows, unless stated.

| Build | Offered | Commits/s | Server / client CPU, µs | End-to-end p99, ms | Steal, s |
|---|---|---|---|---|---|
| `b3cc265` | 55,000 | 55,000 | 211 / 86 | 56 | Not recorded |
| `b3cc265` | 80,000 | 58,471, 34% aborts | Not recorded | 4,194 | Not recorded |
| `5712d50`; `e9ca831` | 40,000 | 40,000 | 248 / 92; 234 / 81 | 73; 115 | 2; 140 |
| `e9ca831` | 72,000 | 53,261, 38% aborts | 250 / 163 | 3,080 | 0 |
| About `87d7d77`; `3baa2f6` | 60,000 | 45,853; 31,474 | 275 / 154; 285 / 177 | 1,573; 1,024 | 74; 722 |
| The same | 24,000, 320 blocking sessions | 9,911; 3,926 | 1,114 / 1,273; 2,030 / 3,096 | Over 8,000 | 153; 533 |
| The same | 30,000, 400 through the proxy | 7,086; 7,090 | 1,134 / 2,135; 961 / 1,441 | Over 10,000 | 29; 805 |
| `de78d26`, with node admission and shared syncs | 70,000 | 69,562, 5.9% aborts | 180 / 86 | 444 | 7 |
| `de78d26` | 30,000, 400 through the proxy | 30,013 | 224 / 347 | 38 | 1 |
| `de78d26` | 24,000, 320 blocking sessions | 24,015 | 483 / 442 | 115 | 2 |
| `5712d50`, alternating with the next row | 40,000 | 39,991, 35,502, 39,947 | 255, 265, 244 / 93, 119, 94 | 88, 1,090, 84 | 88, 121, 70 |
| `1c0a4ca` | 40,000 | 40,000 | 185, 184, 177 / 66, 68, 67 | 148, 40, 48 | 66, 122, 49 |
| `8cb1ac7` | 60,000 for 60 s | 59,537 | 182 / 74 | 196 | 14 |
| `8cb1ac7` | 36,000, 480 through the proxy | 36,002 | 219 / 345 | 53 | 4 |
| `fc23a9e` | 55,000 for 60 s | 55,000 | 183, 175, 174 / 71, 72, 69 | 109, 110, 92 | 3, 1, 1 |

`docs/performance.md` has the alternating runs with skewed keys, and the bursts of `4987da7`. On `de78d26`, with a loop target of 5 ms, 8 sessions committed 60,928/s in a burst of 200,000/s.

| Per reservation | Limit | `5712d50` | Now |
|---|---|---|---|
| Server CPU | 70 µs | 245 | 175 to 187 |
| Client CPU | 30 µs | 89 | 67 |
| Packets | One per pair of loops and round | 2.25 | 0.8 |
| Syncs | One per loop and round: 0.09 at 40,000/s | 0.24 | 0.10 |
| Allocation on servers | 6 KB | 85 KB, from the collector's log | 19.6 KB |

Packets and syncs are at their limits for rounds of 4 ms. Log threads, state writers and RocksDB's own threads take about 35 µs, of which the limit above
omits the flushes and compactions. The rest is on the loops.

- **Wrong guess:** that the handoff between loops caused the 16% that shared sockets had cost. It showed with one loop per node too. A client's pass was
  proportional to its socket writes, so a fifth of the sockets made it write five times as often.
- **At 55,000/s the limit is not CPU:** the nodes use 10 of their 16 cores. Most 2 s windows have an end-to-end p99 of 35 to 45 ms, and a few have 100 to 450.
  In all four runs of 60 s, the worst came 58 to 76 s after the load began. The cause was not traced; flushes, version collection and collector pauses are candidates.
- Most busy runs on 32 cores stall for about a second, 6 to 8 s into its warm-up. That was not traced either.
- Many blocking sessions collapsed until admission was in the nodes, the compiler's inlining limits were lower, and the benchmark's warm-up was gentler.
  The host's steal fell at the same time, so the shares are unknown.

## Alternating runs of 10 s at 40,000/s before 0.2.0

| Build | Limits held | Commit p50, ms | Commit p99, ms | Server CPU, µs | Client CPU, µs |
|---|---|---|---|---|---|
| `1b2867f` | 3 of 3 | 8.0, 7.9, 8.2 | 15, 14, 16 | 190, 176, 187 | 73, 67, 65 |
| Release 0.1.0 | 3 of 3 | 7.0, 6.4, 6.8 | 18, 22, 23 | 249, 242, 245 | 91, 89, 87 |

## Where the time goes on one machine

`62460bbb` alternated with `678d0f45` on one host: 3 nodes with 4 loops on 16 cores, 12 shards, 4 million keys, 40,000/s for 110 s after a warm-up of 20 s. Steal was at most 0.2 cores.

| Per commit | Limit | `678d0f45` | `62460bbb` |
|---|---|---|---|
| Limits held | | No, no, yes | Yes, three times |
| Commit p99; end-to-end p99, ms | | 41, 61, 40; 137, 295, 92 | 14, 14, 14; 36, 36, 37 |
| Loops, µs | About 50 | 149, 142, 129 | 98, 104, 86 |
| Log threads | About 5 | 16, 15, 14 | 14, 14, 13 |
| State writers | 14, with the next two rows | 25, 23, 21 | 12, 13, 12 |
| Flushes | | 14, 9, 8 | 7, 7, 7 |
| Compactions | | 24, 19, 16 | 3, 4, 3 |
| **Server CPU** | About 70 | 234, 213, 193 | 138, 145, 124 |
| The same in the last 45 s, in which both builds compact | | 250, 226, 203 | 131, 153, 137 |
| Disk writes, KB | 3.3 | 10.5 | 5.4 |

The ratio of the medians is 0.64, and 0.61 in the last 45 s, so **0.6 is missed.** The new build starts its first compaction after about 65 s, and had finished none. In runs of 180 s, compactions took 16 to 22 µs at the end, against 8 here.
The real-time watchdog takes 0.4 µs.

Two runs on that host offered 48,000/s for 180 s, with 5 loops and 15 shards. **Both missed the limits,** so the highest rate shown is 40,000/s for 110 s, or 2.3 times PostgreSQL's peak.

| Run | Commit p50 / p99, ms | End-to-end p99, ms | Failures | Changes of leadership | Seconds with a commit p99 above 50 ms |
|---|---|---|---|---|---|
| First | 8.5 / 202 | 7,373 | 7.7% | 48 | 54 |
| Second | 7.9 / 34 | 101.4 | 0.003% | 0 | 4, all before the first discard |

| Stages of the second run, ms | Sum | Client | Network | Node queue | Key and intent waits | Round | Replication | Reply pass |
|---|---|---|---|---|---|---|---|---|
| Median commit | 7.5 | 0.3 | 1.7 | 1.6 | | 1.1 | 2.4 | 0.5 |
| Slowest 1% of the commits | 45.9 | 1.1 | 4.6 | 2.7 | 4.0 | 2.4 | 28.7 | 2.1 |
| Slowest 1% end to end | 697 | | | | 624 | | 31 | |

Empty cells are below 2% of their row. The limit of a commit is about 1 ms, as on an idle cluster; the rest of the median is the price of rounds of 4 ms. The nodes computed on 7.9 of 16 cores, and their loops and logs waited 0.26 cores in run queues.

What stands in the way of a higher rate:

1. **The host's disk stalls** for a second or two (`latency-spikes.md`). The queues of the hottest keys then need several seconds to drain, which sets the end-to-end p99.
2. **A collapse that was not traced.** The first run failed for about 50 s. Only 5 of its seconds had a slow disk, and there was no steal. In its worst second the loops ran on 7.4 cores and waited for 0.8.
   Its slowest commits spent 164 of 472 ms in a node's queue, 150 searching for a leader and 18 reading the store. Moves to leaders with cold caches may sustain it. Neither the real-time priority nor the choice of leaders is ruled out.
3. **The CPU profile is flat.** In a run at 52,000/s, itself overloaded, no method of the loops had more than 3%. Prefetching had about 9%, applying entries 15%, sockets 14% and compressing the log 5%.
   RocksDB's library has no hardware CRC-32C; a loop that is probably that checksum takes a tenth of a flush.
