# Budgets for connections and shards

## Problem

A stress test killed two of three nodes with 1,100 to 2,000 idle sessions, at about 207 KiB per connection (its figures). A connection kept both
of its buffers up to 256 KiB each, and no budget counted them. Clients could also take all descriptors, and 4,096 empty shards exhausted a heap.

## Buffers

| Option | Result |
|---|---|
| Count every buffer in the existing budget of 32 MiB per loop | Not built: idle connections would hold the budget while busy ones allocate for each frame |
| One buffer per loop, and a copy of the remainder after each read | Not built: quadratic for a frame that arrives in 1,500-byte packets |
| Grants for all incomplete frames, as for large ones | Not built: stalled senders would make small requests wait for seconds |
| A pool per loop. Incomplete frames are trimmed, and then closed, only above a budget | Chosen: no copy and no allocation in the steady state |

Live heap with 500 idle sessions, each after 12 values of 33 KB:

| | Plaintext | TLS |
|---|---|---|
| Node, per connection | 1.4 KB | 6.9 KB |
| Client process with the pool | 69 MB | 1,017 MB |
| The same, with one Netty allocator without thread caches | 51 MB | 145 MB |

I had expected the pool to fix clients too. Netty's default allocator keeps chunks for each event loop thread, and each session has its own threads.
The cost of the shared allocator in CPU was not measured.

## Counts

Without TLS a node cannot recognize an administrator, so the handshake has a flag. Admitting everyone and refusing by request type would let
`Database.connect` succeed, and make the first commit's outcome unknown. A new socket is never refused before its handshake, because silent sockets
would then exclude peers; the oldest unfinished handshake is closed instead. With `ulimit -n 1024`, session 483 was refused, and 10 MB/s of writes had no error.

## Shards

With 1,001 replicas, a node had 358 MB of live heap when it led all of them, and 140 MB when it led 340. So a leader takes about 322 KiB, and a follower under 28 KB
with the node's own base. The check assumes that one node has failed, since a cluster that fits only while all nodes run would fail as a whole.
A member of an existing cluster always starts.
