# Storage layout of the applied state

The resulting format is in [docs/state-format.md](../docs/state-format.md).

## Problem

Figures from the initial design notes, not measured here: at 150,000 transactions/s the cluster stores 1.1 million
participant records a second, each on three replicas; a batched RocksDB put costs 1.4 to 2.4 µs, and a seek to the newest
version 6.5 to 8.9 µs. A participant that stored a vote, deleted it and stored an outcome would cost three engine
operations per replica before it wrote a row. Old versions must be deleted without scanning 2 TB, and nothing may block an
event loop.

## Measurements

A throwaway program drove `StateStore` on RocksDB 11.8.1 from one thread, with a 512 MiB budget, on a 32-core AMD EPYC
machine that ran other builds (load average 5 to 7). Times are wall time inside executor tasks. They include key encoding
and JNI, but not RocksDB's flush and compaction threads. Ranges cover three runs.

Rows: 1 million keys with 256 random bytes, in batches of 1,000, each inserted, overwritten once and collected. Lookups
were uniform, after a flush and a 3 s pause, with a partly warm block cache and no forced compaction.

| Operation | Time |
|---|---|
| Insert, per row | 3.9 to 4.8 µs |
| Overwrite with its queue entry, per row | 3.3 to 4.3 µs |
| Garbage collection, per deleted row | 3.6 to 4.3 µs |
| Lookup hit, 32 per task / 1 per task | 15 to 18 µs / 17 to 22 µs |
| Lookup miss, 32 per task / 1 per task | 4.4 to 5.4 µs / 5.7 to 7.3 µs |
| Miss just before 200,000 deleted rows of its partition, bounded by the key | 2.2 to 2.7 µs |
| A seek over the same rows, bounded only by the 8-byte prefix | 40 to 60 ms |

Outcomes: 2 million records, 185 per batch, which is one shard's share of the peak rate in 50 ms.

| Layout | Write, per record | Table bytes per record | Lookup |
|---|---|---|---|
| One entry per record (engine call only) | 1.3 to 1.4 µs | 34.0 | not measured |
| One entry per bucket and batch | 0.13 to 0.20 µs | 16.4 | 14 to 20 µs |

Blobs, one run: after 2.0 GB of random overwrites of 3,000 keys with 33 KB values (99 MB live, plus the last 500 versions),
the directory held 133 MB. It was between 129 and 133 MB at each of five samples.

## Decisions

**Packed outcomes.** They are 7 to 11 times cheaper to write and half the size, and they are seldom looked up. Votes that
are decided within one 50 ms batch never reach the engine, so the usual participant costs no engine operation of its own.

**A bound per lookup.** Prefix bloom filters and `prefix_same_as_start` stop a miss at the end of its partition, but a
partition that is used as a queue can hold any number of deleted rows: see the 40 to 60 ms above. One iterator serves all
lookups of a task, and its upper bound is overwritten before each seek. `DirectSlice.setLength` was added for this use
([RocksDB pull request 7132](https://github.com/facebook/rocksdb/pull/7132)).

**A queue for garbage collection.** Only the queue was built and measured.

- A compaction filter would delete rows without extra writes, but needs native code, and would make the in-memory engine
  of the simulator behave differently from production.
- Periodic scans cost in proportion to the data instead of the writes.
- A queue sorted by version is wrong. Let batch 1 replace `k@3` by `k@5` and also hold another key at version 100, and let
  batch 2 delete `k` at 10. At `gc_version` 10, only batch 2 is due. It deletes `k@5` and the tombstone, and `k@3` is
  visible again. The queue is therefore consumed in log order. When the collector was changed to skip records that are not
  due, 31 of the model test's 44 seeds failed.

The price is that collecting a row costs as much as writing it, and that one high version delays the records behind it.

**Reads delay deletion.** A read executes on another thread, possibly after later batches. It could then miss a row or an
outcome that was retained when the state machine checked its bounds. Each batch therefore deletes only up to the bounds of
the replica's oldest unfinished read.

**Three column families with atomic flush.** They keep range tombstones and short-lived entries out of the row tables.
RocksDB's `options.h` says that automatic flushes then cover all column families, and that a manual flush must name them.
`RocksDbEngineTest` checks the result after automatic flushes, and fails with `atomic_flush` off.

**Partitioned indexes and filters.** The suspicion that they cause the slow hits was wrong: without them, hits took 17 to
18 µs at 32 per task (two runs). They stay, so that a cache miss does not load the index of a whole table.

## Open costs

- Hits take about twice the seek time of the initial design notes. The tables still held the overwritten rows and their tombstones,
  but that cause is not confirmed.
- A lookup that needs only the version still reads the value, also from a blob file. A separate entry for large values
  would avoid that, at the price of a second deletion or a lookup during garbage collection.
