# Large values beside small transactions

## Problem

Values of up to 4 MiB share connections, event loops, logs and RocksDB with 256-byte reservations. With the new
`bench documents`, on the code before this work:

- 1,000 requests/s that read 3 values of 4 MiB each ended one of three nodes with `OutOfMemoryError` within 8 s (heap
  2 GiB). Admission counted the bytes of requests, and a read request is tiny.
- A lookup of a row's version read its whole blob, in the task that all small lookups of the loop share.
- Each compaction of `rows` copied the oldest quarter of all blob files, because the tables of large values are so small
  that one compaction covers all keys.
- Deleted values stayed on disk unless further writes caused compactions.

## Changes

1. **A window of bytes.** Large reads and prepares wait in a queue per loop, with 2 MiB running at a time. A read knows its
   size from the row's metadata before it fetches the value.
2. **A column family for large entries,** with a stub in `rows`. A separation inside the engine adapter would have been
   smaller, but could not answer a version lookup without the value, and the simulator would not run it. The price is a
   second deletion for each superseded row, in namespaces that have any large entry.
3. **A blob collector** that relocates only above 25% garbage, and compacts the keys 30 s after deletions. Adapting
   RocksDB's cutoff after each flush was tried first, but depends on compactions that only writes cause.
4. **`strict_bytes_per_sync`,** so that a flush waits for its previous megabyte instead of queueing ahead of the log.
5. **Buffer reuse.** A profile at 600 requests/s put 56% of the allocation in the frame decoder, which shrank after each
   large frame.
6. **A rate limit from feedback.** See below.

Changes 1 to 5 were measured together, and not each by itself. One run each of `bin/bench-mixed DIRECTORY 25 ...` on an
otherwise idle 32-core virtual machine: 6 nodes on one disk, 2.9 GB of documents, 2,000 reservations/s.

| Documents | Reservations | Before (`b61a04e`) | After (`f1e74dc`) |
|---|---|---|---|
| Load | | 24.0 s | 13.9 s |
| 500/s | Commit p99; end-to-end p99 | 10.5; 17.7 ms | 7.4; 14.1 ms |
| 1,500/s | The same | 44; 109 ms | 27; 49 ms |
| 1,500/s | Failed updates of documents | 4.3% | 0 |
| 300/s of 4 MiB values, an overload | Commit p50; failures | 381 ms; 96% | 39 ms; 92% |
| The same | Elections; peak resident memory | 56; 3,041 MiB | 1; 1,650 MiB |
| The same | Reads and updates of documents | 15/s | 55/s |

The wrong guess was that the window would be enough. It bounds the queue, but under overload it never empties, so every
sync of every log carries megabytes. Commits took 39 ms, and the sessions of the reservations throttled themselves, as
they do for any standing queue. The session of the documents did not yield in turn.

## The rate limit

A leader cannot see its followers' disks, but the latency of its small prepares includes them. Each loop times one small
prepare at a time, and scales the byte rate of its large transfers by 0.7 in each 100 ms in which too many were 8 ms
slower than a round trip, and by 1.05 otherwise. A fixed duty cycle was considered and not built: three leaders write to
each log, and it would also slow a bulk load that disturbs nobody.

The first version timed every small prepare, and had no baseline. On a disk that other programs kept busy, documents alone
at 300/s then throttled themselves to exactly the minimum rates, and 40% failed. Now only prepares of small transactions
are timed, and a delay that 10 intervals near the minimum rate do not remove becomes the baseline. With that, a shorter run on
less data had no failure.

Its gain has not been measured on an idle machine. One run each on a busy one (load average 35 to 40), with 3 nodes,
1,000 reservations/s and 150 requests/s of 4 MiB values, is weak evidence, and neither run keeps the limits:

| | Without (`c940ef2`) | With |
|---|---|---|
| Reservations: commit p50; p99 | 20; 165 ms | 24; 114 ms |
| End-to-end p99; failures; elections | 1,040 ms; 0.16%; 6 | 537 ms; 0; 1 |
| Reads and updates of documents | 14/s | 5/s |

## Disk use

One node, 2,750 MiB of documents, 100 updates/s (25 MB/s) for 300 s, one run each on a busy machine. The 40 s of retained
versions are about 950 MiB. The first column is `22b1f87`, so it also lacks the buffering of rows.

| | Before | After |
|---|---|---|
| State directory in the last 150 s | 4,079 to 5,047 MiB | 4,867 to 5,419 MiB |
| 90 s after the last write | 4,222 MiB | 3,692 MiB |
| Bytes passed to write calls, sockets included | 69.6 GB | 35.9 GB |

The old policy kept less garbage under load, by copying a quarter of the data in every compaction. That cost grows with
the size of the database, and the new one does not.

## Left

- Under a heavy overload with 4 MiB values, most of those transactions time out, because each gets only some of its reads.
  At 1,000 requests/s from 16 sessions, none finished. Sessions count attempts, not bytes, and admit at least 4 each.
- Values are still copied on the event loop: out of the frame, into the entry, the log batch, each peer's output and the
  row buffer. A 4 MiB value occupies the loop for milliseconds.
- A scan of 1 MiB values took three times as long as a multi-get of the same size, since each page holds one such value.
