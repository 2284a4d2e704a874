# Cache misses on a shard's leader

## Problem

At 55,000 reservations a second on 16 cores, leaders took 75 of 211 µs per reservation (`b3cc265`): 10 µs for each participant's read,
prepare and decision. The profile was flat, and its samples were on the first access to each object. A participant's steps are
2 to 10 ms apart, and its state has left the 1 MiB cache of the core by then.

A microbenchmark on the development machine, while it was busy, gave the unit costs:

| Access | ns |
|---|---:|
| A dependent load in 4 MB; in 1 GB | 170 to 260; 320 to 350 |
| One of 8, 16 and 32 independent loads in 1 GB | 52, 26, 19 |
| Allocating 380 bytes | 20 |

So the shared third-level cache hardly helps, overlapping misses gains a factor of 17, and allocation itself is cheap.

## What was built (`9842ac0c`)

- `Prefetcher` loads the state of up to 32 requests, and later of 32 replies, one link of each chain at a time.
- A key's state is one object instead of three. Its older versions stay in the row cache, since only an overwritten read needs them.
- A decision writes the row cache at once, through the remembered position. Before, a later request did so with a new lookup, when all of it was cold.
- `BucketMap` has 2,048 slots with one-byte tags. Its 896 slots overflowed into the hash map at this load.

Single profiled runs against the parent, on an 8-core virtual machine, in µs per reservation:

| Cluster | Leaders, before and after | Whole servers | KB allocated |
|---|---|---|---|
| One node with 3 loops and 3 shards, 15,000/s | 47, 30 | 113, 86 | 12.4, 11.0 |
| Three nodes with one loop, 15 shards, 9,000/s | 65, 52 | 212, 191 | 22.7, 21.7 |

The unchanged client was also 10% faster in both later runs, so part of each difference is the machine. The leaders' share of the
profile fell from 47% to 42%, and from 30% to 27%. Five leaders on a loop divide a batch, and gain less.

A driver with one leader, no replication and 64 KB of other memory traffic per batch ran three variants side by side on the busy
machine. Medians of three runs, in ns per participant:

| Variant | Requests | Replies | Bytes |
|---|---:|---:|---:|
| Parent | 3,337 | 505 | 876 |
| Denser objects, and each class prefetches its own chain in stages | 2,222 | 445 | 732 |
| **Chosen:** the same, and addresses are collected first and loaded in short loops | 2,085 | 478 | 694 |

The last two are within the noise there. In an overloaded node, the staged variant paid a whole miss for each row: finding a slot takes
so many instructions that few loads fit into the processor's window. The gains of density and of prefetching were not separated.

With maps in insertion order and a large row cache in both, 60 simulator seeds had the same trace hashes before and after the denser objects.

## Not built

| Idea | Reason |
|---|---|
| One lookup per key and request | The second lookup is in the cache, and has under 0.5% of the profile. |
| An array instead of a hash map of shard ids, and an explicit `hashCode` for attempt ids | Tried: together they fell from 0.5% to 0.2% of the profile, which no run could confirm. |
| Pooled or merged operation objects | They would save about 1 KB per reservation, but by the unit costs only 0.05 µs. |
| A filter of all keys, so that an insert needs no lookup in RocksDB | The estimate of 2 to 5 µs was wrong, and [the filter](key-filter.md) was built later. |

## Roofline in cache lines

With 12 shards, prefetching alone took 25 of the loops' 195 µs per commit, or 3.3 µs per participant. Counted from the code, it loaded about 100 cache lines for a
participant that reads and writes 256 bytes, so a line costs about 35 ns. The last column is an estimate for one record of primitives per key and per attempt.

| Step | Lines before | Unavoidable |
|---|---:|---:|
| Read: table slots, and the row's header | 12 | 3 |
| Its reply: the operation, the request, the key's state, the value | 23 | 7 |
| Prepare, and its reply | 25 | 5 |
| Decision: the attempt, the written value, the row | 32 | 13 |
| Release of the applied row | 7 | 1 |
| **Sum** | **99** | **29** |

So tables of primitives could save at most 18 µs per commit, and less once [three of 7.5 participants](read-only-participants.md) only serve a read.

## Loading less

- `Prefetcher` loads a range slot only for a write, a cache bucket only for a key without a state, and older versions only for a decision. `BucketMap` reads its overflow counts only if it has an overflow.
- `RowCache` finds an entry with shifts instead of three divisions.
- A standby stores the rows of an entry in batches, after it has loaded their buckets and entries together. This run had no standby, so that gain is not measured.

In one run at 9,000/s, the node with these changes used 157.0 µs per commit on its loop, and its two peers 162.1 and 158.5. That is at the limit of the method.

Wrong guess: that fewer lines would shorten the prefetch in proportion. Its share stayed at 12.4%, against 12.4 and 13.0. A batch of 32 requests has only 8 for each of a loop's four shards, and
each of about ten stages waits for at least one miss, also on the tables' own headers. So the cost probably follows the batches, not the lines.

| The loops' µs per commit at 9,000/s, from single profiles | Start | With the filter, deferred reads and fewer clock reads |
|---|---:|---:|
| Lookups in the store | 15 | 1 |
| Prefetch | 25 | 20 |
| Reads, prepares, decisions, checks, recovery | 34 | 27 |
| Codec and metrics | 10 | 9 |
| Applying entries, on three replicas | 21 | 22 |
| Everything else | 90 | 78 |

## Still not built

| Idea | Expected gain, estimated from that profile |
|---|---|
| Key states, attempts and intent owners in arrays of primitives, and requests validated in their frames | 10 to 15 µs. Every rule of the validator and of the intents would change, and a stale handle is a wrong answer |
| Votes copied from the request's bytes | Under 2 µs: encoding all commands took 3 µs before reads were deferred. It needs the frame to outlive a queued request |
| One prefetch for all shards of a loop | 3 to 5 µs |
| One class for decoded lists | 1 of the 4 µs in interface calls |
