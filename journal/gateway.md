# The gateway: who retries a transaction

## Problem

A caller in another language needs the promises of the Java client. Three of them are hard across one more hop:

- Retries keep their age, claim the keys that they wrote, and share a budget. That policy lives in `runTransaction`.
- After a crash of the gateway in mid-commit, the caller needs the id of the only attempt that may have committed.
- The gateway holds other processes' transactions in its heap, so it needs a bound that no caller can pass.

## Options

Only the third was built. The first two were rejected by reasoning, not by measurement.

| Option | Verdict |
|---|---|
| Unary calls with a transaction handle | Needs a table with leases and sticky routing, and notices a dead caller only by a timer |
| One stream per attempt, on `beginTransaction` | Each retry is a new transaction. It loses its age and intents, and every language needs its own backoff |
| One stream per transaction, as the body of `runTransactionAsync` | Chosen. An abort becomes a `retry` response, and the client's policy applies unchanged |

The gateway never commits an attempt by itself: after `retry` it waits for the caller. So the caller's last id is the only one
that can be undecided. Three details follow:

- `retry` has no id. An id that is created before the first access gets a random home shard, which adds a participant. The
  id comes with the first read instead, so a reservation takes two round trips.
- A caller may pipeline a read and a commit. If the read aborts, that commit would apply to the next attempt, without the
  earlier writes. Each request therefore carries `retry_count`.
- Errors are messages, not gRPC statuses. Proxies and libraries also create statuses, so a status cannot mean "nothing was
  written". A 4 KiB key and a message that quotes it would also exceed the usual 8 KiB of trailers.

## Memory

A limit on calls bounds nothing useful: 10,000 calls of 20 MiB are 200 GiB. A stream tracer charges request bytes as they
arrive. Reads were the larger gap: the store limits written bytes only, so one read of 10,000 keys can return 40 GiB. Splitting
it would weaken the freshness of a snapshot's first read. The client got `withReadSizeListener` instead, which charges each
reply of a shard. Repeated keys are read once, because the client copies the value for each occurrence.

A review found two gaps. gRPC parsed a request before the gateway saw it, so 20 MiB of empty keys became 10 million objects, and a
queued request was charged for its bytes only. Requests now stay encoded until they run, and a pass over the wire format counts
their fields first. Counting only the keys would have left unknown fields, which the parser also keeps. And `GetOutcome` was a
unary handler, which starts after its request has arrived, so a refused call went on buffering without a charge.

The same review found that a response's session token could be below the one that the caller had sent, if the stream neither read
nor wrote. A caller that kept the latest token instead of the greatest then lost its session order.

## What failed

- An oversized request closed the caller's whole connection. gRPC had sent trailers, the gateway's cancellation handler
  completed the call again, and Netty treats second trailers as a connection error. A cancelled call is now left alone.
- The first kill test used 24 resources. Callers queued for intents, so only 2 of 32 were committing at the kill.
  With 256 resources, three runs had 15 to 17 unknown outcomes, of which 5 to 8 had committed.

## Latency

Medians in ms, with the two interfaces called in turn for 4 s per case, on a machine with a load average of 48 on 32 cores.
One run each. The second pair has a fixed flow control window of 20 MiB on both sides (commit 726910a).

| Call | Client | Gateway | Client | Gateway, fixed window |
|---|---|---|---|---|
| Get, 256 bytes | 5.7 | 9.3 | 4.4 | 7.4 |
| Add | 1.4 | 2.6 | 1.3 | 2.2 |
| Get, 1 MiB | 10.8 | 16.9 | 11.9 | 22.0 |
| Put, 1 MiB | 9.2 | 13.5 | 9.2 | 13.8 |
| Multi-get, 10 MiB | 70 | 128 | 62 | 115 |

The worst gap is the multi-get. The guess that it waits for window updates was wrong, or the noise hid the gain, so the window
was reverted. A likelier cause is that the gateway receives all values before it sends one. Not tried: a response in several
messages, and running gRPC on the sessions' loops, which would save two thread hand-offs per request.

## Throughput

128 callers that read and update 6 keys, on an 8-core virtual machine that also ran the three nodes. The Java client made 8,600 to 10,000
transactions/s at 55 µs. One run each, with the gateway's CPU time per transaction:

| Loops, gRPC threads | Paced writes | One connection | Four connections |
|---|---|---|---|
| 4, 8 (the former default) | no | 6,333/s, 256 µs | 6,245/s, 300 µs |
| 4, 8 | yes | 6,618/s, 257 µs | 6,166/s, 315 µs |
| 1, 8 | no | 7,492/s, 164 µs | 7,306/s, 210 µs |
| 1, 8 | yes | 7,362/s, 164 µs | 7,063/s, 222 µs |
| 1, 1 | yes | 7,055/s, 170 µs | 7,251/s, 160 µs |

The first guess was that the gateway lacks the Java client's pacing. It gained nothing, and was dropped. The cost was in spreading few calls over many
threads, so the default is now one loop and one gRPC thread per 8 cores. The rest of the profile is flat, with a third in gRPC's thread. gRPC does not run on the
session loops, because there an exception of one of its tasks would stop the process, and a TLS handshake would delay all calls.

A get of 4 MiB takes 1.3 to 2.4 times as long as in Java once its code is compiled, because the value is received whole before it is sent. The first one takes 90 to 170 ms,
and the first 48 have a mean of 26 to 44 ms. Nothing was changed for it.

## Overload

The gateway had its own [pacing of refusals](bugs/refused-calls-fill-gateway.md) and [tracking of outages](bugs/waiting-calls-fill-gateway.md). Both are deleted.

- **The session's limiter decides when a stream opens,** and a refused stream stays on gRPC's thread. A refusal takes about 25 µs of that thread.
- **The limit of 512 streams is gone.** Like the 10,000 calls, it made a growing backlog look like a fixed concurrency, so the session did not shed. A finite burst of large values now meets the limit of bytes again, as in 0.2.0.
- **The session refuses accesses to an unavailable shard** once half of the gateway's calls or bytes are in use. The default of `--max-calls` doubles, so the totals stay. Outcome queries and waits for a held key only count toward the whole limit.

A gateway on 2 of 32 quiet cores with 64 connections, in thousands of commits a second, one run each:

| Load | Old | New, without `StreamLimiter` |
|---|---|---|
| Reservations, from 4,000 to 24,000/s for 5 s | 2.2, 1.7, 3.0, 2.7, 4.1 | 2.0, 0.1, 0.3, 2.1, 4.9 |
| End-to-end p99 in the next seconds, ms | 6,259, 5,112, 1,794, 987, 109 | 38, 16, 11, 10, 12 |
| 9,000 callers that update 6 keys | 15.3 to 19.2 | 13.7 to 18.3 |
| 30,000 callers that repeat refusals at once | 6.3 to 7.4 | 7.7 to 10.4 |

So the recovery is fixed, and **the goodput of a short burst is not.** The compiler took 0.6 of the two cores, and the session dropped 18,000 queued calls. Commits took 2 ms in the session and up to 900 ms in the caller,
because their requests waited in the sockets behind new streams. `StreamLimiter` was added for that: during refusals, it gives a connection at most twice its admitted streams.
The same burst then ran in three alternating pairs. The gain in goodput is within the noise, and the second second still commits about 1,000.

| Build | Commits/s in the burst | Thousands in each of its seconds | End-to-end p99 of the run, ms | Within the limits after, s |
|---|---|---|---|---|
| `204d454c`, the old one | 4,188; 4,410; 2,153 | 2.3, 3.6, 4.8, 5.5, 4.7; 1.9, 3.1, 6.1, 4.5, 6.5; 0.9, 1.1, 1.1, 3.8, 3.9 | 344; 5,177; 5,374 | 1; 2; 2 |
| `9073c756` | 4,433; 4,775; 3,450 | 4.7, 1.2, 3.6, 5.6, 7.1; 2.5, 0.9, 3.1, 7.8, 9.6; 3.0, 0.9, 1.8, 6.7, 5.0 | 1,606; 1,565; 2,228 | 1; 1; 1 |

Untried on a quiet machine: `-XX:PerMethodTrapLimit=0`, as for nodes with few cores, and serving the queued calls instead of dropping them.

## Build time

First start with downloaded dependencies, on 8 cores of the same busy machine, two runs each:

| Build | Wall time, s | User CPU, s |
|---|---|---|
| Before the gateway | 26.7, 25.5 | 72, 72 |
| With it, on protobuf's lite runtime | 26.6, 33.9 | 77, 81 |
| With it, and modules in parallel | 20.2, 24.6 | 70, 75 |

gRPC 1.85 uses Netty 4.2, so the unshaded transport and the client share one version.
