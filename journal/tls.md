# Mutual TLS

Anyone who reached a node's port could send it log entries. The goals were authentication with three roles, no cost without
TLS, and errors that an operator can act on. [Security](../docs/security.md) describes the result.

## Where the handshake runs

The election timeout starts at 65 ms. With the JDK's provider, a new process needed 384 and 464 ms for its first connection, and
48 and 59 ms for its second. A node spent 14.3 s of CPU on 6,202 handshakes, 2.3 ms each. On an event loop, 30 clients that
connect at once would therefore cause an election.

| Option | Result |
|---|---|
| `SslHandler` on the event loop | Not built, because of these figures |
| The same with an executor for delegated tasks | Not built: the engine delegates only the handling of received messages, so the key share of a `ClientHello`, the class loading before it and the reload of files would stay on the loop |
| A second thread for each loop, which passes the channel on after the handshake | Chosen. The server already moved channels between loops; outbound channels now do the same |

A test holds the lock that each handshake takes, on either side, and expects open connections to answer meanwhile.

Handshakes that queue for longer than their 3 s timeout would use CPU and still fail, so a node ran at most 128 per loop and closed
further connections at their first byte, which [a queue has replaced](bugs/stalled-tls-handshakes.md). A node with 2 loops got three bursts of 2,000 connections while it served 1,000
reservations/s. All were connected after 5.0, 2.8 and 2.5 s, with 3,500 to 3,600 retries per burst. No election happened in those
16 s, and no request failed. Commit p99 per second was 11 to 83 ms, against 5 to 13 ms before. The machine was shared and had a load average of 27.
That run had 19 elections afterward, at collector pauses of 64 to 138 ms on all three nodes, also the two that got no burst. An
earlier run had 13, without a log of pauses. The bursts were not repeated on a quiet machine, nor without the bound.

Two defects came from the second thread:

- A client that closed while a handshake finished made Netty log three stack traces, because the channel moved to a loop that had
  stopped. A loop now stops after its handshake thread.
- At first every `SSLException` during a handshake counted as a failed authentication, which ends `connect` at once. A node that
  stops can cause one too. Now only a certificate error, a certificate alert or plaintext does. For the same reason, a TLS
  port no longer sends a plaintext reason after its handshake timeout.

## Cost

`bench reservation` at 30,000/s on a quiet machine, with the [command of the manual](earlier-measurements.md#tls). Three rounds of these three variants in turn:

| | Server CPU per commit, µs | Client CPU per commit, µs | Commit p50, ms | Commit p99, ms | Packets per commit |
|---|---|---|---|---|---|
| Before TLS was added (75e8c82) | 353, 341, 347 | 95, 97, 88 | 4.4, 5.0, 4.1 | 27.8, 16.0, 9.4 | 4.2, 4.2, 4.8 |
| Plaintext (e2a3e8c) | 354, 350, 348 | 91, 95, 86 | 4.4, 4.5, 4.1 | 11.2, 14.6, 9.6 | 4.6, 4.4, 4.8 |
| TLS (e2a3e8c) | 379, 375, 375 | 109, 104, 104 | 4.7, 4.4, 4.4 | 17.5, 13.2, 12.9 | 4.3, 4.4, 4.6 |

No run had an election. Plaintext is unchanged within the spread. TLS adds 7% on the servers and 14% on the clients, 38 µs or 9% in
all. Frames already share socket writes, so they share TLS records too.

## The JDK's provider or BoringSSL

The experiment replaced the engine in `TlsHandshaker.createHandler` with one from `SslContextBuilder` and `SslProvider.OPENSSL`
(netty-tcnative-boringssl-static 2.0.85), with the same key and trust managers. The variants ran at the same time on the shared
machine. The first three rows are the CPU of both sides of one connection that returns each frame, in two runs. The others are one run
of `bench reservation --loops 1 --keys 400000 --skew 0 --no-check-history --seconds 20 --warmup-seconds 40`.

| CPU, µs | Plaintext | JDK | BoringSSL |
|---|---|---|---|
| A frame of 500 bytes | 19, 15 | 35, 33 | 25, 22 |
| A frame of 1 MiB | 1,070, 850 | 2,220, 2,180 | 1,770, 1,740 |
| A connection, opened and closed | 460, 880 | 8,900, 9,200 | 5,900, 5,500 |
| A reservation at 4,000/s, server + client | 650 + 203 | 695 + 223 | 662 + 218 |
| A reservation at 1,000/s, server + client | 2,090 + 437 | 2,188 + 476 | 2,202 + 510 |

BoringSSL more than halves the cost of a small record, but saved 4% of a reservation in one run and nothing in the other. The JDK's
provider stays: the Java client needs it anyway, and a second provider would add a native library, memory outside the heap and a
second set of error texts. Reconsider it for a workload of large values. Low rates vary widely here: another pair at 1,000/s
gave 2,141 + 464 against 2,741 + 555. Two pairs of `bench documents` were overloaded with and without TLS, and showed nothing.

## Smaller decisions

- **The role replaces the host name.** Every node holds or can fetch all data, so checking which node answered protects nothing.
  It would tie certificates to addresses. A gateway's certificate has the role `client`, so it cannot pass for a node.
- **One authority per cluster.** It also refuses foreign clients, which do not know a cluster id before they connect.
- **Roles are exhaustive switches** over the sealed `Request` and over `Handshake.Purpose`, with no default case.
- **A client may send `Resolve`.** It uses it during its own commit, and `GetOutcome` has the same effect. Only the flag
  `isFromResolver` of a decision, which extends the retention of the outcome, is reserved for nodes.
- **The directory can be part of the connect string.** Benchmark workers, the verification's child processes and scripts that read
  the last line of `cluster start` already pass that string, and needed no second parameter.
- **The network fault proxy does not support TLS.** It reads the source node from the handshake.

## Values in logs

No log statement printed a value, and a record's generated `toString` shows only an array's identity. Counters were the exception:
six records printed a counter, a delta or a transaction's result, the message for `BOUND_VIOLATED` had the delta, and two
`NumberFormatException` causes quoted their input. `ValueRedactionTest` now checks all records with such a component, and
`TlsCommandsTest` searches a node's log at the level `trace` after valid, invalid and malformed requests.
