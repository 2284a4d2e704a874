# One disk budget

## Problem

Six classes had their own thresholds of free space. The blob collector tolerated 25% of garbage whatever was free, and compacted files could wait with 1.5 GiB.
A review of `678d0f45` measured 1.83 times the live data under updates, and 2.08 times during a copy, at 3.4 GB.

## Design

`DiskBudget` lists the uses of free space by priority, and gives each a floor that it must leave. It is a value of the free space, the loop count and the write rate. The
engine evaluates it every 250 ms, because a compaction fills a disk quickly. The loop evaluates it every second, deterministically in the simulator.

| Option | Result |
|---|---|
| Reservations that each user takes and returns | The output of a compaction is unknown in advance, and other programs use the disk too. Only a repair reserves: [what it still lacks](repair-in-place.md#what-the-tests-found) |
| **Floors below the measured free space** | Chosen. The old thresholds already had this form, so their tests still apply |

## Garbage

Garbage may take half of the space that would be spare without it, between 5% and 20% of the blob files. Trash may take a quarter of the spare space. A step relocates
a thirty-second of the files, counted by their sizes. It used to count files, and those of earlier steps are four times as large as those of flushes.

RocksDB relocates only the oldest files. Under uniform updates they have the most garbage, and a value is written 1/(1-x) times, where (x-1)/ln x is the live share:
2.2 times at 25% of garbage, 2.7 at 20%, and 10 at 5%. Selecting files by their garbage would help with skewed updates. It needs the values to be written again through
the memtables, under the writer's lock, and was not built.

One node held 10.0 GB of documents in 10 shards, with ample free space, under 10 MB/s of updates. A second node then joined, and took half of the shards. One run each, on
a machine whose load average was 50 to 200, so only the bytes count:

| | Before | After |
|---|---|---|
| Peak of the data directory | 15.2 GB | 14.2 GB |
| Range once the collection runs | Not reached before the move | 13.4 to 14.2 GB |

The first run was close to the limit already, because the fixed parts weigh less at 10 GB than at 3.4 GB. The lower ratios were tested only with a simulated free space.

## A full disk

Deleted rows return their space only through a compaction, which needs some. Each loop with over 32 MiB of data now keeps a file `reserve` of that size, and deletes it
when such a compaction could not start. The compaction may use half of what is then free. If more rows survive it, it is aborted as before, and an operator must free space.
