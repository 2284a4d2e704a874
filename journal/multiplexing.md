# One socket per pair of processes, and the proxy

## Problem

A connection was a socket of one loop. A session with 75 transactions a second has nothing to batch, so each phase cost it a packet per
endpoint. The design documents give 13 µs per packet on loopback, 60 to 80 µs between machines, and 800 µs of server CPU per reservation with such sessions.

## Decisions

`request-polling.md` later replaced the rule for replies, and removed the costs that the last section reports. `shared-threads.md` replaced that rule again,
and returned to one replication socket per pair of nodes.

| Question | Choice | Rejected, and why |
|---|---|---|
| Unit on the wire | Chunks of up to 32 KiB of a stream per `Connection`. Raft and the routers are unchanged | A target in each frame: a 16 MiB frame blocks all others, and a session's death needs its own message |
| Sockets between two nodes | One per purpose | One in all: a heartbeat waits behind entries in the kernel's buffer, however the chunks are interleaved |
| Backpressure | Credit per stream | Pausing the socket stalls all sessions of a proxy, and deadlocks two interleaved large frames |
| Who writes | Any loop, directly to the descriptor. With TLS or NIO, the reading loop | Always the reading loop: an idle commit could change threads six more times instead of three |
| When replies are written | When all streams with requests from the same read have answered, within 0.2 to 3 ms by the write rate. The sender needs all those replies anyway | A fixed pass delays idle clients, and merges only by chance |
| Acknowledgements after a sync | Not merged across loops | They would delay the confirmations of reads, and rounds already bound their count |
| The proxy | An `Acceptor` and a `Connector`, joined frame by frame. It looks only at the first byte of a request | Switching chunks saves two copies, but needs a second flow control |
| The proxy's map | Reloaded when a session names no node or an unknown one, and after failures | Polling costs every node traffic, and can still send a new session to a paused node |
| Forwarding by a follower | The router, with the origin in the request | A peer frame for decisions was a second path that lost the sender |

## What sharing a socket broke

- Callers close a silent connection to get a new TCP connection. They would get the same dead socket, so a close now marks a silent socket as
  suspected. Healthy idle sockets are silent too, so the accepting side answers each close, which clears the mark.
- A node closes a working peer connection that leads to a replaced process. Any close of a peer connection therefore ends the socket's reuse.
- The first credit rule always served a large frame that had begun. The remaining credit then began the next one, so a stream of large frames was never paused.
- Netty closes a descriptor at the end of its input before any event. Direct writes need `allowHalfClosure`, or they could reach a reused descriptor.
- The first version wrote under the lock of the output. A profile showed 3% of the loops' samples in monitor entry, mostly for that lock.

## Measurements

On a quiet machine, from `8071116` to `bfd9441`, which also has other changes: at 18,000/s with a session per 75/s, server CPU fell from 713 to 589 µs
and client CPU from 768 to 533 µs. With few sessions at 45,000/s, it rose from 235 to 247 µs. Through the proxy, 24,000 of 30,000/s committed, with saturated client cores.

The other runs shared a machine of 32 cores at a load of 25 to 200, so no time of theirs is a result. No change's own gain was measured. The delays in
`WriteScheduler` come from arithmetic, not from tuning. Counts, from one run each:

| Socket writes per transaction | Before | Shared sockets | With the proxy |
|---|---|---|---|
| Clients: 10 sessions, 750/s, 4 loops per node, no shared rounds | 12.1 | 7.4 | |
| Nodes, the same runs | 15.3 | 23.1 | |
| Nodes: 100 sessions, 7,500/s, 2 loops per node, shared rounds | 4.2 | 5.1 | 2.0 |
| Nodes: 130 sessions, 9,750/s, otherwise the same, at a load of about 30 | 8.5 | 5.7 | 2.5 |

The nodes' first two rows show no gain without the proxy, but are not comparable: a starved loop batches more, and both "before" runs were
slower (3.9 against 10.5 syncs per commit in the first pair, and 7% failures in the second).

The cost is a thread handoff wherever a socket's reader is not the connection's loop: up to three per commit. One client's commits took about
45 to 90% longer on the loaded machine, where each wake-up waits for a core. Commit `b515e2a` is the alternative with a replication socket per pair of
loops, which removes two of the three, and was within 12% of the old transport.

## Timed on a quiet machine

3 nodes with 5 loops on 16 cores, 15 shards, 1M keys, `--skew 0`, runs of 8 to 15 s. Each row alternates two commits on a machine of its own,
so compare only within a row.

| Load | Commits | Server CPU per commit, µs | Commit p99, ms |
|---|---|---|---|
| 40,000/s | `5712d50`; `d1fd299`, with the data-loss fixes and no work on speed | 251, 247, 237; 242, 255, 232 | 22, 15, 16; 19, 15, 16 |
| 40,000/s | `5712d50`; `5057aa4`, with all sockets shared | 236, 224, 233, 228, 234; 259, 259, 262, 264, 266 | 22, 14, 14, 13, 15; 20, 19, 27, 22, 17 |
| 40,000/s | `5712d50`; `b515e2a`, with replication sockets per loop | 226, 217, 217; 251, 253, 253 | 13, 13, 12; 14, 13, 12 |
| 45,000/s; the first pair had heavy steal | `8071116`; `bfd9441` | 311, 239, 231; 257, 248, 245 | 97, 22, 20; 42, 22, 23 |
| 18,000/s from 240 blocking sessions; likewise | `8071116`; `bfd9441` | 1,025, 681, 746; 572, 591, 586 | 234, 119, 71; 184, 25, 23 |

**With few busy sessions the server now costs 13 to 16% more than the release**, although it sends half the packets and allocates 22.5 KB instead of 52.
The guess that fewer packets and less garbage would lower the CPU time was wrong for that load. With many sessions it costs 17% less, and their
client 30% less. Through the proxy, 400 sessions that offered 30,000/s committed 20,500, 24,000 and 24,600/s, and used 14 of the 16 client cores.

One experiment with switches, at 40,000/s. These are single samples, and the second ones of the first and last row had some steal.

| Variant | Server CPU, µs | Server packets | Commit p99, ms |
|---|---|---|---|
| Everything shared | 265, 284 | 0.49 | 22, 25 |
| A round clock per loop | 288, 268 | 0.64 | 29, 19 |
| Replication sockets per loop | 253 | 0.59 | 15 |
| Both | 272 | 0.70 | 13 |
| Both, and request sockets per endpoint | 232, 271 | 0.94 | 14, 24 |

Replication sockets per loop were chosen because they restore the release's latency. Their apparent CPU gain did not show against the release.
The shared request sockets are the probable cost, since four of five requests change cores. Not tried: a socket per endpoint only for a session or a proxy
that fills its packets anyway, and separate machines, where a packet costs five times as much.

One idle client's median commit of one key took 1,658, 1,063 and 949 µs on `5712d50`, and 1,289, 1,180 and 1,110 µs on `b4bba61`, under steal.
In one quieter pair it was 743 against 1,157 µs. `b515e2a` was not measured.

A CPU profile of one node of `b4bba61` at 45,000/s is flat, and no method has 4%. The loops take 72%: 23 for the leaders' requests, 15 for applying
entries and 13 in system calls. Log threads take 8%, state writers 4.5% and the compiler 4%.

## Aligned passes, and one buffer per socket

Each socket of the proxy began its own pass of up to 3 ms. A phase needs its last node, so with 7 nodes it waited 7/8 of a pass, by arithmetic. All sockets and loops now end a pass at the
same multiples of its length, which makes that 1/2. The pass could therefore grow to 4 ms: 30 leading nodes get 7,500 writes a second instead of 10,000, for 2 ms of waiting instead
of 2.6. The design documents show a machine's latency rising above 17,000 packets a second. The timer used to write before the input of its own iteration was forwarded.

That limit of 4 ms was a wrong guess, because it assumed 30 leading nodes. In a run on 90 servers, 55 to 80 nodes led, and a client machine handled 30,000 to 42,000 packets a second. The slow network then
caused leader searches, which added packets. A pass now lasts 134 µs for each node that recent passes have written (`PassClock`), and a session searches only after three mean latencies.
In the next run, with 30 to 40 leading nodes, three sampled seconds of one client machine had about 21,000 packets each, so the aim of 17,000 was not reached. Only a unit test checks the write rate by itself.

A frame went into a buffer of its connection, and from there into the socket's. With one frame per connection and iteration, the proxy's profile had 9% in flushing connections and 6% in
queueing. Small frames are now encoded into one buffer per socket and loop (`ChunkBatch`), and received frames are decoded without a copy. The kernel's share of the proxy's profile rose
from 58 to 62%; the times of those two runs are not comparable.

Rejected on paper: a proxy that routes for its sessions over shared streams. It would save about 8 cache misses per frame, but needs a second flow control and a message for a session's death.

## Slow links

A request on a slow link was repeated on its connection, searched for on other replicas, and lost its reply when the connection was replaced after 5 s of silence. A replaced connection now
stays open until its requests expire, and the progress of a large frame counts as a sign of life.

The first version took the sender's own writes as progress. It passed the scripted test, and failed on a real link of 4 Mbit/s: the kernel or the proxy accepts megabytes at once, and the
search sent the whole request to both followers. Now the receiver confirms parts with empty grants of credit, the proxy passes those on, and a search uses no large request.

| One put of 4 MB at 4 Mbit/s, direct and through a proxy | Result | Bytes sent |
|---|---|---|
| First version, 4 runs | Unknown after 28 s | 15 to 28 MB |
| With confirmations, 2 runs | Committed after 8.5 and 8.6 s | 4.1 MB |
