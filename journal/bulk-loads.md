# Write stalls in a bulk load

## Problem

Eight threads that load rows of 2,000 bytes into one node with 1,024 MiB and 4 shards got unknown outcomes. On 4 cores of a busy machine, `b3cc265` had 35 in
240 s, and wrote 95 GB for 8.3 GB of rows. RocksDB's log showed 920 stalls for the count of level-0 tables, and a write rate of 16 KiB/s in a third of them.

## Causes

1. **The delay has no useful floor.** RocksDB multiplies its rate by 0.8 or 0.6 whenever the backlog has not fallen, so with each flush of each column family
   during a long compaction. The initial rate of 512 MiB/s, an earlier remedy, only postponed that. `WriteDelay` is linear in the table count instead.
2. **Compactions starved some shards.** With that delay, the load still wrote 14 bytes per byte. A memtable of 8 MiB holds the batches of only some shards, so level-0
   tables form groups that do not overlap. The default priority prefers the table with the least overlap. A driver's log showed it merging one or two new tables
   into 800 MB again and again, while 200 others waited.
3. **The base level had 1 GiB** for any size of memtable.
4. **Lookups queued for the block cache.** Each insert looks up an absent key in the filter of every table. Read threads used 64% of the node's CPU, and
   about half of that in the LRU cache and its locks. `HyperClockCache` has none. Its gain was not isolated.

A driver wrote 2.2 GB to one engine, with all sizes and the delay at a quarter:

| Compaction priority | Base level, in memtables | Bytes written per byte |
|---|---|---|
| Least overlap | 128 | 54 |
| Least overlap | 16 | 28 |
| Oldest first | 128 | 9.7 |
| Oldest first | 16 | 5.7 |

Smaller tables did not help: 49 and 38 in the first two rows, with an eighth of the size.

| The load above, on the busy machine | Unknown outcomes | Slowest transaction | Bytes written per byte |
|---|---|---|---|
| `b3cc265` | 35 | 10 s, the timeout | 11.5 in 8.3 GB |
| `WriteDelay` and the cache | 0 | 0.83 s | 14.1 in 8.4 GB |
| Also the priority and the base level (`4d6844f2`) | 0 | 0.82 s | 9.3 in 10 GB |

On 4 cores of an 8-core virtual machine, in 200 s, `b3cc265` loaded 7.1 GB with 25 unknown outcomes, and `1a7af8b0` 7.3 GB with none, although its host withheld 42 s
of CPU time. The first 40 s were half as fast as before; the shares of that host and of the smaller base level are unknown. Rows of 100 and of 33,000 bytes had no failure on the busy machine.

Reservations cost 314 µs of server CPU before and 293 after, in one pair of runs on an 8-core virtual machine.

## Open costs

The rate still falls as the data grows. On 4 cores, a database runs one compaction at a time, and level 0 has priority, so the base level swelled to 2 GB.
