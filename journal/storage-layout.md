# Storage layout of the applied state

The resulting format is in [docs/storage.md](../docs/storage.md).

The first layout comes first. [Write buffers and version chains](#write-buffers-and-version-chains) then replaced its 50 ms batches.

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
18 µs at 32 per task (two runs). They stayed until lookups moved to the event loop.

## Write buffers and version chains

### Problem and limit

At 25,000 reservations/s, storage threads used 225 to 256 µs of a reservation's 383 to 434 µs. The goal was 50 µs. A reservation
writes 4.5 rows on 3 replicas, so that leaves under 4 µs per row. Estimated limit per row: one cache miss (0.3 to 0.6 µs on these
virtual machines) and about five copies of 300 bytes, near 1 µs, or 14 µs per reservation. RocksDB cost 13 µs per row: a random
insert, a random delete 40 s later, and the flush and compactions of both. Tuning cannot close that gap: fewer entries have to reach it.

| Option | Assessment |
|---|---|
| One unversioned row per key, newer versions only in memory | 40 s of versions are 5 GB per node at 100,000/s, and as much log to replay. Not built. |
| The same, with the versions in a packed log and an index in memory | Fewest entries, and point gets. But it writes every byte once more, and pins need a third layer. Not built. |
| One unversioned row, with an undo log | Followers would read each row before they overwrite it. Not built. |
| RocksDB's user-defined timestamps | Saves the deletes, but still writes every version; a snapshot install would write below a range deletion. Not built. |
| Buffer for seconds; one entry per key and batch, with older versions as differences | Chosen. Pins, snapshots and the queue work as before, and memory does not depend on the retention. |

The gain depends on locality in time (hot keys; a release within 1 s of its booking) and on updates that change a part of a value.

### End to end

Three nodes on 16 cores of an otherwise idle 32-core machine, clients on the rest: `bench reservation --keys 1000000 --skew 0
--rate 25000 --seconds 70`. Three alternating runs of `0ad7b21` and `43f4138`. Thread times cover 25 s after garbage collection began.

| µs per reservation, all nodes | Before | After |
|---|---|---|
| Writer threads | 84 to 87 | 17 |
| Reader threads | 29 to 37 | 1.2 to 1.4 |
| Flushes | 20 to 26 | 3.8 to 4.3 |
| Compactions | 89 to 109 | none in those 25 s; the long driver run below suggests 10 to 20 |
| Event loops | 154 to 159 | 163 to 168 |
| Log threads, which did not change | 21 to 23 | 29 to 31 |
| Garbage collector | 14 to 25 | 6 to 7 |
| **Whole server, whole run** | **383 to 434** | **226 to 235** |
| Commit p99 | 55 to 67 ms | 13 to 21 ms |
| Young pauses, median / longest | 5.4 to 6.6 / 29 to 88 ms | 3.7 / 13 to 17 ms |
| Bytes written per node, log and sockets included | 13 to 14 GB | 7.8 GB |
| Load of 1M keys | 2.8 to 6.2 s | 2.3 to 2.4 s |

Neither side logged a RocksDB write stall.

### Each change

A throwaway driver ran one loop's store on a virtual clock: 500,000 keys, 6 replicas, 30,000 reservations/s with their votes and
outcomes, 25 to 60 s after 45 s of warm-up. Figures are µs per reservation and replica, and include 2 to 4 µs of the driver's own.
The machine had a load average of 25 to 70, and equal runs differed by up to 60%, so only large differences count. Most pairs ran
side by side, once.

| Change | Before | After |
|---|---|---|
| Buffers, sorted batches and chains | 64.5; 8.0 KB written | 18.6; 2.0 KB |
| Lookups on the loop with `BLOCK_CACHE_TIER`; loop plus reader, with 0.5 lookups of absent keys | 29.1 | 15.1 |
| Compaction at 8 or 16 tables instead of 4, base level 1 GiB; bytes written without compression | 3.0 KB | 1.7 KB |
| The same with 16 KiB blocks, whole filters and no LZ4; compaction time, not side by side | 8.2 to 10 | 3.1 to 3.4 |
| Outcomes and indexes in reused arrays, keys copied as they are, prefetch; total / garbage collector | 16.6 / 0.6 to 1.1 | 14.5 to 15.3 / 0.3 |
| 16 bloom bits instead of 10; reader tasks / loop plus reader | 10,834 / 17.7 | 1,374 / 11.3 |
| Only a sample of lookups on the loop while most miss; loop, with 2M keys, a 128 MiB cache and one cold row each | 54.7 | 29.5 |

| Other runs of the result | Total | Written | Directory |
|---|---|---|---|
| 300 s after 100 s of warm-up; compaction took 6.5 | 21.6 | 1.9 KB | 1.3 to 2.2 GB, without a trend |
| Every update replaces all 256 bytes, so differences save nothing | 33.3 | 3.9 KB | 5.4 GB at the end |

Loading cost 3.6 to 5.4 µs per row and replica, against 6.1 to 8.2 µs.

**Cold rows.** With cold CPU caches, a lookup of a present row cost about 45 µs on the loop, or 90 to 170 µs with its thread
changes, in the driver. A scan costs 2.5 µs per row, so a new leader preloads its shard into the row cache, at 25,000 rows/s per loop.
The first pace, 64,000 rows/s, took a fifth of a node's CPU in an overloaded run with 65 elections. The effect of the preload
on latency has not been isolated. Caches on followers would triple the memory.

### What did not work, or was not confirmed

- Universal compaction: 5.3 against 5.7 µs for leveled, within the noise. `HyperClockCache`: 22.5 against 23.4 µs, likewise.
- The first driver took its values from a shared 1 MiB pool, so LZ4 halved them and seemed to pay. With independent values it was a
  sixth of the compaction time. Users whose small values compress well now need more disk.
- Reads see an entry as soon as it is applied, so a leader forgets a decided attempt after milliseconds instead of 50 ms. By
  calculation, 1% of new ids would then need a lookup at 60,000 decisions/s per shard. The filter now keeps two times per slot.
- Flushing for log truncation only every 10 s kept an idle loop's log long, which `ReplicaFaultTest` caught. It now depends on the load.
- Adapting RocksDB's blob cutoff to the garbage ratio cut a load's written bytes from 44.9 to 33.2 KB per 33 KB value. A column family
  of its own for large values has since replaced it.
- Disk writes of 256 KiB, and a flush size drawn per loop, should keep compaction from delaying a quorum's `fdatasync`. **Not
  confirmed:** a probe's p99 was 14 ms without the driver, and 16 and 11 ms beside it with 1 MiB and 256 KiB, on a shared disk.
- `SCHED_IDLE` for compaction was not tried: the loop now takes the block cache's locks, which a starved thread could hold.
- The stall of seconds that was once seen at 20,000/s was not reproduced. The driver provoked write stalls only while it wrote
  as fast as it could: in a bulk load, and with 33 KB values. RocksDB then logged a write rate of 13 to 16 MiB/s, because three
  memtables awaited their flush. That is 2 s for a full batch, and a possible cause. The delayed rate now starts at 512 MiB/s.

## Fewer passes through RocksDB

The design profile charged RocksDB's writes with 51 of 244 µs per commit, and proposed a tier in memory for hot and short-lived rows, for an estimated 30 to 35 µs.

A throwaway driver ran one loop's store with 3 replicas, 800,000 keys and 12,800 reservations per virtual second, which is a fifth of a node at 64,000/s. Time and the pacing of compactions ran
four to five times as fast. Figures are per commit on three replicas, over 300 virtual seconds. The rows of each table ran side by side, once, on a busy machine.

| Shipments of 256 bytes | Writer, µs | Flush | Compaction | Sum | Bytes written |
|---|---:|---:|---:|---:|---:|
| Before | 28.5 | 13.3 | 29.0 | 71.0 | 6,301 |
| A reused `WriteBatch` | 22.6 | 13.3 | 27.8 | 63.9 | 6,032 |
| Also a flush per 224 MiB of log instead of 112, row memtables of 128 MiB, and arena blocks of 256 KiB | 24.1 | 12.3 | 15.9 | 52.5 | 4,268 |
| The same with the former arena blocks, and batches of 64 MiB instead of 32 | 21.3 | 11.9 | 15.8 | 49.2 | 4,272 |

| Shipments of 70 bytes | Writer, µs | Flush | Compaction | Sum | Bytes written |
|---|---:|---:|---:|---:|---:|
| The last row above | 21.1 | 10.6 | 15.8 | 47.8 | 3,860 |
| Arena blocks of 256 KiB, and a compaction at 12 tables instead of 8 | 18.5 | 9.5 | 12.9 | 41.2 | 3,497 |
| Instead no retention: each deletion follows its batch at once | 21.8 | 8.2 | 9.8 | 40.1 | 2,691 |

Arena blocks of 1 MiB were mapped anew each time. The smaller ones removed seven of eight page faults. Two nodes with them and a bound of 2,048 MiB ended a run with 1,651 and 1,698 MiB resident, and their peer with 1,640.

### The tier in memory was not built

**Wrong guess: hot rows pass through RocksDB again and again.** The write buffers already reduce 4.5 rows per commit to about 1.5 entries. By calculation from the workload, 0.13 of those are hot keys,
0.5 are shipments, and 0.86 are cold keys, which any design has to write.

The tier would hold each encoded batch until `gc_version` has passed it, and then write only the heads, with their deletions in the same batch. It would drop released shipments, the queue and the history.
The last row approximates that, and gains 8 µs. Without the entries of released shipments and the queue, the estimate is 15 µs, or a tenth of a commit. At 64,000/s it would cost each node
about 1.3 GB of heap, 6 GB of log, and the replay of 50 s at a restart. Each scan would still force the write. A rarer compaction gained almost as much as the last row.

Other options that were not built:

| Option | Why not |
|---|---|
| A compaction filter instead of deletions, through the C API that the JNI library exports | An upcall per entry, and a tombstone must outlive the older rows of all levels |
| Ingesting each batch as a table | The Java binding cannot ingest into several column families atomically |
| A cheaper file checksum | An unnamed loop, probably CRC-32C without the hardware instruction, takes about 3 µs. The scrub and the correction of bits rely on that checksum |

## Open costs

- With compaction, the three replicas need about 45 to 55 µs per reservation on their loops and threads, by the driver; the limit is 14.
- A lookup of a stored row is still an iterator seek in each table that has a version of it.
- The first scan of a recently written partition waits for its replica's whole buffer. Frequent scans keep the buffers small, and so
  give up the gain of chains.
- Garbage in fewer than 8 new tables is not compacted while a loop has no writes.
