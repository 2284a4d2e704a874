# Allocation and cache misses on the servers

## Problem and method

A reservation allocated far more on its three servers than the required 20 KB. At 8,000/s, async-profiler attributed 56 KB: 27 to
the shard, 14 to storage, 6 to the codec, 3.8 to received entries and 3 to request objects.

Builds saturated the machine, so **no CPU time was measured**, and overloaded runs counted their retries too. The gains below are
therefore from one thread that drove a leader and three replicas on the in-memory engine, with 7.5 participants, 6.5 reads and 4.5
writes of 256 bytes per reservation, and without Raft or a network. Its read-only keys were absent. Figures are sampled KB per reservation.

| Change | Shard and codec | Storage |
|---|---:|---:|
| `dee3bac`, the three layers | 29.6 | 10.6 |
| `b16dae8`: a vote is a slice of its entry | 26.0 | 10.5 |
| `365e9c5`: no iterators, and lists of one element | 22.9 | 10.5 |
| `223796d`: `BucketMap` for keys, attempts and intent owners | 22.5 | 10.6 |
| `1008367`: the creation times of outcomes change in place | 20.8 | 10.5 |
| `8903f79`: rows go from the entry to the write buffer; `VoteMap` | 16.3 | 8.1 |
| `cc5e3b2`: the writer thread encodes into reused buffers | 16.2 | 1.9 |
| `4da2f34`, `35a6ca1` and `d4dbf76` together: a read's value goes from the cache to the reply (1.2 of the gain) | 13.6 | 1.9 |

An indexed loop in `BinaryWriter.writeList`, worth 1.4, was part of rows 3 to 5 and 8, and not of the others. `05f902a` (the frame reader,
the reply envelope, no timing fields for decisions) is outside that driver. On real nodes its sites fell from 3.7 to 1.6 KB.
`d4dbf76` acts only after 40 s, and was not measured.

Real nodes at 8,000/s went from 56 to 28 KB by `4da2f34`. About 3 KB of that were the preload and the first filling of the
caches, and an estimated 2.5 KB belong to rounds, not to reservations.

## What remains

| KB | Objects | Why they stay |
|---:|---|---|
| 4.8 | One copy of each entry per replica | Raft and the votes share it |
| 5.5 | Decoded requests, 1.2 of them values | A request may wait in a queue, and its frame's buffer is reused |
| 1.6 | A responder per request | |
| 0.8 | A slice per vote and replica | Without its interval it would be 40% smaller, but a reader's decision would miss on the entry |
| 7.5 | A key's state, the attempt, and the operations on them | See below |

Pooling the last group was not tried. A stale reference to a reused key state would be a wrong answer instead of an error, and
every store of a young object into a pooled one takes the slow path of G1's write barrier.

## Findings

- `HashMap.getNode` on the key table led the shard's execution samples. Its table never shrinks after a bulk load, which is the probable cause.
  Plain open addressing was rejected for keys: collisions of CRC-32C are easy to construct, and `HashMap` bounds their cost with trees. So `BucketMap` has
  128 fixed buckets, and overflows into a hash map.
- A slice keeps its whole entry in memory, so every 2 s each undecided vote is replaced by a copy.
- Wrong guess: that escape analysis would remove the ids on followers. It did in the driver, but on real nodes for one of two sites
  in one run, and for none in the next (1.3 KB). The vote table now takes an id's three fields.
- Wrong guess: that rebuilding the header for each entry mattered. It costs 0.25 KB at 8,000/s, and stays. Copying one of its fields for each decision cost 1.1 KB in the driver.
- A value that stays in the row cache can be overwritten while its read waits. The read then goes to the store, like one of a large value.
  A key that is in constant use gets a copy once its entry is half a ring old.
