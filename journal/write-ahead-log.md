# Write-ahead log

## Problem

Every vote waits for a log sync. The initial design notes put `fdatasync` on a preallocated file at 0.15 to 0.6 ms and
75 to 270 µs of CPU, so the groups of a loop must share syncs, and each sync must be as cheap as the file system
allows. Recovery must also tell a torn write from lost acknowledged data. All other figures here are my measurements,
on a 32-core VM (ext4, virtio disk) that other builds were loading.

## How to allocate segments

One `pwrite` and one `fdatasync` per batch from Python, 32 MiB file, 3 interleaved runs of 600 batches. Times are in
µs: the range of the three medians, the overall p99, and the calling thread's CPU (which omits the journal thread).

| File | 1 KB: p50 | p99 | CPU | 20 KB: p50 | p99 | CPU |
|---|---|---|---|---|---|---|
| Appended | 254-362 | 860 | 140 | 368-525 | 1022 | 174 |
| Sparse (`ftruncate`) | 177-227 | 698 | 93 | 341-465 | 889 | 165 |
| `fallocate` | 157-224 | 664 | 87 | 336-445 | 806 | 153 |
| Zero-filled, 1 MiB writes | 138-201 | 517 | 71 | 153-196 | 639 | 75 |
| Zero-filled, 64 KiB writes | 152-180 | 409 | 67 | 153-192 | 446 | 64 |
| Recycled, in the page cache | 152-167 | 474 | 77 | 183-198 | 423 | 71 |
| Recycled, evicted from the cache | 133-232 | 565 | 76 | 213-327 | 912 | 107 |

Sparse and `fallocate`d files look good only while a batch stays inside a block that was already written. With 20 KB
batches they cost nearly as much as appending. Zero-filled and recycled files halve both latency and CPU. I chose
recycling, with zero-filling (about 40 ms per segment, in the background) when no free file exists. The size of the
zero-filling writes did not change the median. An evicted file is slower, presumably because a partial page must be
read first; padding batches to 4 KiB might remove that, and I did not try it.

A log starts on an appended file and prepares its next segment only after 1/32 of a segment was written, so short-lived
nodes pay nothing. If the next segment is not ready, the active one grows: no batch waits for a roll, and an entry of
any size fits.

## Decisions that I reasoned about but did not measure

- **Salt in each batch header, 8-byte alignment.** Stale content and batches forged inside values fail one comparison,
  which also makes the search for a valid batch behind a damaged one cheap.
- **A manifest.** Numbered files alone cannot reveal a missing last segment. A seal record in the previous segment would
  add a sync to the commit path; the manifest is written in the background, before the segment is used.
- **A new segment at each start.** Writing over a torn batch under the same salt could complete it in a second crash.
- **Recovery rewrites the last batch.** After a failed sync Linux keeps the pages readable but clean, so a sync alone
  would report data that is not on the disk.
- **Starting writes no batch.** Otherwise repeated restarts would advance an old disk past the position that its peers
  remember. A reset found during recovery waits for the first real batch.
- **Each entry has its own checksum and its predecessor's term.** A follower's read need not load other groups'
  records, and the term at the applied position stays checkable after truncation.

## Results

With the default settings and 200-byte entries, one run: an append costs 75 ns on the loop once warm (about 290 ns in
the first 1.6 million). Opening an empty log takes 13 to 17 ms (134 ms with class loading), and a full one of about
256 MiB from the page cache 140 to 210 ms. The index needs 12 bytes per entry.

The model test passed 20,000 seeds (`-Dwal.seedCount`; the default is 300). I removed ten rules one at a time:

| Removed rule | First failing seed |
|---|---|
| Checkpoint in each segment; distinct salts; reads pin segments; reads drop overwritten entries | 0 (each) |
| Recovery syncs the last batch; recovery rewrites it first | 2 (each) |
| Directory sync before the manifest names a segment | 12 |
| Truncation ignores records that are not durable | 54 |
| The oldest remaining segment has a durable checkpoint | none in 300; scripted test added |
| Recovery queues a reset record | none in 300; scripted test added |

The reset record looked redundant, because the next checkpoint repeats it. It is not: while it is pending it stops
truncation from removing the start of a divergent log, which the next recovery would report as a gap.

Later changes: [the end record](damaged-log-tail.md), [aligned batches](bugs/torn-log-sector.md), [a bounded replay](bugs/unbounded-replay.md) and
[copies of stalled entries](bugs/stalled-shard-pins-log.md).
