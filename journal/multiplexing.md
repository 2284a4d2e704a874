# One socket per pair of processes, and the proxy

## Problem

A connection was a socket of one loop. A session with 75 transactions a second has nothing to batch, so each phase cost it a packet per
endpoint. The design documents give 13 µs per packet on loopback, 60 to 80 µs between machines, and 800 µs of server CPU per reservation with such sessions.

## Decisions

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
45 to 90% longer on the loaded machine, where each wake-up waits for a core. Commit `b3cc49a` is the alternative with a replication socket per pair of
loops, which removes two of the three, and was within 12% of the old transport. The two have not been compared on a quiet machine.
