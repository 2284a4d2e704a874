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

## Smaller tables, and one prefetcher per loop

The method was one run of three nodes with one loop each and different builds: 15 shards, plain reads, 7,000/s, so each loop led 5 shards with 17,500 participants a second, as at the customer's peak.
The figures are the profile's µs per commit in a leader's own work, from decoding a request to encoding its reply. Equal nodes differed by 2%. Each comparison is a single run on a busy machine.

| Change | Prefetch | Other stages | Sum |
|---|---:|---:|---:|
| Before | 23.6 | 48.0 | 71.6 |
| `BucketMap` follows its size, and removes by identity. Range slots exist only after a scan. A decision needs no `Accept`. One prefetcher serves all shards. Sweeps skip attempts that are not due | 14.7 | 41.9 | 56.6 |
| The same build in a second run | 15.0 | 43.3 | 58.3 |
| Also one class for decoded lists, one clock check per event, and new objects instead of reused ones | 15.2 | 39.0 | 54.2 |

A store of a new object into an old one costs G1 a fence and a card's refinement, which is why an encoder is now allocated instead of reused. The parts of each row were not measured apart.

Three alternating runs on a quiet 32-core machine confirm a part of it. At 40,000/s with plain reads, the servers' whole CPU per commit was 156.5, 150.7 and 158.6 µs before, and 154.2, 142.2 and 148.6 after.

| Tried and dropped | Result |
|---|---|
| Batches of 96 requests instead of 32; also served by type | 56.2 against 56.6; 53.3 against 54.2 |
| The parallel collector; the compiler's default inlining limits | 68.1 and 70.4 against 73.5. Neither was adopted, because their effects on pauses and on the warm-up were not measured again |
| A first stage that loads the small tables' buckets, and a prefetch of each chunk's connection, with 2,000 sessions | 42.0 and 39.0 against 39.0, at 4 keys per transaction |
| Encoding a read's reply at its arrival (counted, not built) | It loads 15 cache lines instead of 14 for a claimed key |

**The leader's work is not halved.** A profile at full scale had 178 µs per commit on a leader's two loops, or 0.9 cores. About 90 were its own work, in stages of 1 to 4 µs each, and about 16 were spent on the
objects of 2,000 connections. The cost probably follows the wake-ups more than the requests: at 5,000/s with many sessions the same build took 83 µs instead of 56, and its apply stage grew by the same factor.

One run with a slow proxy found a cost that grew with the sessions: `ReplyBacklog` summed the bytes of all backlogged connections for each request, which took a quarter of that loop. It now counts at most once per millisecond.

## Still not built

| Idea | Expected gain, estimated from the profiles |
|---|---|
| Key states, attempts and intent owners in arrays of primitives, and requests validated in their frames | 10 to 15 µs. Every rule of the validator and of the intents would change, and a stale handle is a wrong answer |
| Votes copied from the request's bytes | Under 2 µs: encoding all commands took 3 µs before reads were deferred. It needs the frame to outlive a queued request |

## Probes in stages

In an overloaded run, `Prefetcher.addRequest` itself had 3.6% of the loops' samples. The guess was that the cast of a generic result loads each value's header there, so that those misses do not overlap.
A variant loaded the buckets, the values and the headers in three short loops, and also the buckets of insertions and removals. On one of three nodes at 7,000/s, serving requests took 2,477 samples against 2,527 and 2,596 on the others,
and the whole loop 14,547 against 14,512 and 14,669. The time moved to the new loops, so the variant was dropped.

In that run, serving requests and their replies took 24% of a loop. The tables of primitives and the validation in frames were again not built.
