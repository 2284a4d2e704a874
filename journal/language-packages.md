# The Python and Node.js packages

## Problem

Python had no client, and the Node.js example had no namespaces, scans, snapshots or idempotency keys. Each team therefore wrote its own retry loop, where a mistake books twice.
A hand-written Python caller made 160 bookings a second per core, gateway included (a figure from the design documents). The aim is 1,000.

## The transport

CPU time of the Python process for a booking that reads and writes 6 keys of 256 bytes. These are single runs on a machine with a load average of 37 on 32 cores, so only the ratios count.

| Transport | 32 tasks | 16 threads | One thread |
|---|---|---|---|
| grpcio 1.78; the blocking form passes each step to an event loop's thread (commit `1023e367`) | 870 to 1,060 µs | 3,010 µs | 5,640 µs |
| h2 4.4, its frames alone, without sockets or messages | 260 µs | | |
| Own frames on hpack, everything included | 280 to 310 µs | 1,410 µs | 1,710 µs |

grpcio alone used the whole budget. h2 would have fitted, and was the first choice. But a GOAWAY closes its state machine, so a gateway's graceful stop, or its limit on the age of a
connection, would break running commits. It also leaves the queue behind the flow control window to its user. The package's own framing is one file without I/O. The tests run it against
the servers of grpc-java and grpcio, and feed it random frames.

The blocking form runs the same coroutines on the calling thread, over a transport that never suspends, with one connection for each concurrent call. So the retry loop exists once, and no step
crosses threads. One background thread answers pings on connections that nobody reads; otherwise the gateway would close them during a body of 20 s.

Node.js uses `node:http2`, which handles GOAWAY, and adds only the five bytes of gRPC's framing. grpc-js had [dropped running calls](bugs/example-dropped-calls.md) after a GOAWAY.
Node.js runs timers before I/O, so the liveness check counts its own runs instead of time: a body that blocks the event loop is no evidence against the gateway.

## Beside Java

`sdk/benchmark/run.py`, three runs of 3 s in turns, with one node, the gateway and the caller on 8 cores of a busy virtual machine. The rate per core counts the caller and the gateway.

| Caller | Bookings/s per core, 32 calls at once | CPU of the caller, µs | CPU of the gateway, µs | One booking at a time, ms | Read and write of 1 MiB, ms |
|---|---|---|---|---|---|
| Java, blocking | 2,560; 5,030; 5,350 | 389; 199; 186 | | 1.8; 1.4; 1.6 | 18; 14; 15 |
| Node.js | 1,620; 1,790; 1,720 | 351; 300; 323 | 266; 259; 257 | 5.4; 4.2; 4.4 | 28; 24; 20 |
| Python, asyncio | 1,920; 1,890; 2,040 | 292; 288; 287 | 230; 242; 203 | 4.5; 4.3; 4.2 | 26; 28; 24 |
| Python, threads | 420; 390; 360 | 1,459; 1,590; 1,557 | 940; 963; 1,222 | 3.7; 4.3; 5.0 | 24; 21; 23 |

Threads were the worst gap. Each system call hands over the interpreter lock, and separate connections share no packet, which also quadruples the gateway's cost. Commit `847ccdb0` removed the poll before each
write, and the separate reset of a committed stream. Alternating with its parent, caller and gateway together took 1,517, 1,489 and 1,614 µs before, and 1,253, 1,255 and 1,636 µs after. That is 610 to 800 bookings a second
per core, so **threads miss the aim**. With one call at a time, there was no difference. The parent's own figures differ from the table by a factor of 1.7, so the machine matters more than this change.
Not tried: one connection for all threads, whose waiting threads take turns as its reader. It should remove most of the gateway's share.

## Rules that prevent a second booking

- A commit without an idempotency key is sent only when the caller has the attempt's id, and is repeated only after `aborted`. Every failure of the outcome query, even a refusal, stays "unknown".
- A failed read poisons its attempt, so a body that catches everything cannot commit with missing reads.
- An exception of an idempotent body reaches the caller only after the gateway has fenced the key.

A review of the first Python version changed four things. It believed the status `UNAUTHENTICATED` also after a commit, although a proxy can create any status. It took the retry signal of an
outer transaction, raised inside a nested body, for its own. It switched gateways after a timeout only in the background, so the next call failed too. And `observe_token` kept any text that sorted
high, so one bad cookie failed every later call; a token is now an argument of one call.

An independent tester found two more. The documented repetition of an idempotent request, on a database that had been closed meanwhile, raised an error that claims no commit; it now stays unknown. And plain JavaScript
ignored `min` in place of `minimum`, so a counter passed its bound; unknown options are now refused.

## Certificates

Checking a reloaded chain by hand [went wrong twice](bugs/example-misjudged-certificate-chains.md). Both packages now let OpenSSL verify it, in a handshake without a socket. The guess that this
suffices was wrong: OpenSSL accepts `keyAgreement` in place of `digitalSignature`, and the JDK does not, so that one bit is read from the DER form.

## One suite

`sdk/conformance` is written against Python's blocking interface. Two adapters give the asyncio form and a Node.js process that interface, so each test runs three times, on one cluster.
A list of scripted steps was the alternative; it could not express a body that starts another transaction or kills a gateway.
