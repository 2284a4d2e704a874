# Pacing packets and syncs

## Problem

A profile of one event loop at 10,000/s (`8ee7d3b`) spent about 45% in system calls and wake-ups. A reservation is 37 client
messages. Unless they share packets, 150,000/s are 5.6 million packets a second, and a packet costs more than its request.

## Options

| Option | Result |
|---|---|
| One clock per loop for proposals, syncs and socket writes | Rejected on paper. A commit passes three loops, so it would wait 2.5 intervals. Pacing only the origin, with immediate syncs and acknowledgements, has the same latency at a fifth of the rounds. |
| Polling the server's sockets every 0.5 ms | Tried while a large build shared the machine. The runs were unusable, and were not repeated. It delays every replication hop. |
| A token bucket on a client's socket writes | Replaced before it was measured: it also slows one transaction at a time, which has nothing to batch. |
| A client's loop sleeps for 70 µs per socket write, 10 µs per pending request or 6 ms, whichever is least | Chosen. While it sleeps, replies and new calls wake nobody. |
| The proposal interval is a quarter round trip (0.2 to 2 ms) plus 25 µs per request of the last round, at most 4 ms | Chosen. It was half a round trip whatever the load. |

## Gain

One quiet machine, 3 nodes with 4 loops on 16 cores, 1M keys, `--skew 0`, 20,000/s, three alternating runs of 10 s. The commit
holds both changes, with 100 µs per write, passes of at most 3 ms and rounds of at most 2 ms; their shares were not separated.

| Per commit | `9a7b8bf` | `3928c67` |
|---|---|---|
| Server CPU, µs | 659, 608, 606 | 524, 527, 521 |
| Client CPU, µs | 190, 197, 205 | 108, 93, 105 |
| Client packets | 7.5, 8.8, 8.5 | 1.9, 1.9, 1.9 |
| Server packets | 4.8, 6.8, 6.5 | 4.4, 4.6, 4.5 |
| Commit p50, ms | 4.2, 2.6, 2.7 | 3.7, 3.6, 3.7 |
| Commit p99, ms | 59, 12, 14 | 17, 11, 15 |

The price is 1 ms of median latency. A pass rose to 6 ms for large clusters: see `full-scale.md`.

Rounds of up to 4 ms by themselves, with 5 loops at 48,000/s, three alternating runs of 12 s:

| Longest round | Server CPU, µs | Server packets | Syncs | Commit p50, ms | Commit p99, ms | Limits held |
|---|---|---|---|---|---|---|
| 2 ms | 246, 243, 245 | 1.5 | 0.29 | 5.4 | 41, 16, 23 | 2 of 3 |
| 4 ms | 221, 221, 211 | 0.9 | 0.20 | 6.6 | 20, 15, 13 | 3 of 3 |

Only a loop with over 30,000 requests a second reaches rounds above 2 ms.

## Cheaper syncs: no gain worth its code

A C program wrote to a preallocated file on the busy development machine. CPU of the calling thread per sync, in µs:

| Batch | Buffered, `fdatasync` | `O_DIRECT`, `fdatasync` | `O_DIRECT` and `O_DSYNC` | Buffered, file preallocated in 16 KiB writes |
|---|---|---|---|---|
| 2 KB | 92 | 88 | 83 | 94 |
| 15 KB | 111 | 95 | 92 | 101 |
| 60 KB | 159 | 116 | 117 | 159 |

A first run at 15 KB showed 135, 111, 76 and 88, which was noise. Direct I/O saves 10 to 25% of a cost that longer rounds divide.

Limiting the round-trip term to 0.75 ms (`38628f5`) was meant to help distant zones. It gave a saturated node on jittery links more
rounds, so that `OverloadTest.refusesOnlyExcessOfOneSaturatedEndpoint` failed (2,669 timely commits, against a limit of 2,720). It was undone.

A client now polls between its writes, and a pass lasts 90 µs per write and at most 8 ms: see `full-scale.md`.
