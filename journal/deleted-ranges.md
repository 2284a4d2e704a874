# Scans over deleted rows and old versions

Times are from 8-core virtual machines with three nodes of 1,024 MiB, one run each.

## Problem

A stress test of `5712d50` (its figures, not measured here) needed 2 s for the first row of a queue after a million deletes, and timed out after
5 million under a pin. Three costs grew with the deleted rows:

1. Tombstones, until garbage collection, which a pin stops.
2. RocksDB's deletion markers after that, until a compaction, which an idle loop never starts.
3. The validation of the scan at the commit, which reads the same range if a producer has written meanwhile.

## Options

| Option | Assessment |
|---|---|
| A cache of empty ranges that scans fill | The first scan after a restart or an election is as slow as before. Not built. |
| A head pointer per partition | Fails with one stuck row, a reverse scan, or several queues under prefixes. Not built. |
| A second key space with the present keys | Doubles the writes, and has deletion markers of its own. Not built. |
| A range deletion in garbage collection | Does nothing under a pin. Not built. |
| Stored ranges, updated by each delete | Two seeks per delete on every replica. Not built. |
| Stored ranges, found by a probe around one delete in 64 | Chosen, in `6b5d6a0d`. A key without a sort key costs one comparison. |

A missing range is only slow, and a stale one would hide a row. So the split is in the batch of the write, and everything else is optional.
With the split disabled, 95 of 100 simulator seeds and all 24 model seeds failed. A program that does not split must not write the store, so the format version is 4.

- **Ranges are not merged into one.** Its version would be that of the last delete, and a snapshot of a second ago would read all rows. A range
  grows only to the count of the keys that were deleted after it.
- **The engine decides when a range ends.** A seek with `max_skippable_internal_keys` tells whether it still has many entries there, markers included.
  The same test drops the empty parts of a split.
- **A probe passes present keys.** With deletes in random order, the last delete of a run is mostly not sampled, so a probe repairs 64 runs on each side.

**Wrong guess: 1,024 keys per direction suffice.** Cursor steps of a scan after all rows but one were deleted in random order, 6 and 12 seeds:

| Rows | Probe of 1,024 keys | Probe of 16,384 keys |
|---|---|---|
| 10,000 | 811 to 4,881 | 3 to 2,209 |
| 40,000 | 60 to 15,952 | 3 to 6,705 |
| 320,000 | 3 to 11,306 | 3 to 223 |

The writer makes 2 steps per delete of a queue, and about 12 in random order. A million inserts and deletes took 16.2 s instead of 14.5 s.
The first row then took 4 ms instead of 1,823 ms, and 15 ms instead of 1,518 ms directly after a restart of all nodes.

## Scans against `getAll`

The stress test found a factor of 4 for 10,000 rows. With compiled code and rows that were written once, there is none. It comes from old versions,
which lie between the rows, while `getAll` reads the row cache. Medians in ms for 10,000 rows of 256 bytes, whose `getAll` took 30 to 36:

| Retained versions per row | Forward, `b3cc265` | After | Reverse, `b3cc265` | After |
|---|---|---|---|---|
| 1 | 31 | 36 | 95 | 45 |
| 3 | 69 | 58 | 154 | 69 |
| 30 | 209 | 230 | 688 | 257 |

A reverse scan made three seeks per row, and now steps. A forward scan steps over up to 8 old versions before it seeks, and seeks at once after a row
that needed it; that last rule was not timed by itself. The forward figures for 1 and 30 versions are 10 to 15% worse, which one run cannot tell from noise.

## Open costs

- With 30 versions, a block holds two rows. Only a layout that keeps history apart would help, and followers would then read each row that they overwrite.
- The first scan after a burst waits for the write of its replica's buffer: 49 to 95 ms above.
- Enumerations still visit deleted partitions.

## Tombstones of 0.1.0

They used to get ranges only from further deletes nearby. The upgrade of a store now samples them from the queues of the garbage collector, and leaves a hint at each, which the migration of format 4 probes.
A pass over all rows would have delayed the start by the size of the store. A probe by the first slow scan would not have spared that scan.
Tombstones that were collected before the upgrade are not in a queue, and cost RocksDB's steps until their compaction.
