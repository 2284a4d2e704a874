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

Its gain on an idle machine is [below](#fragments-and-a-window-in-the-session). The first evidence was one run each on a busy one (load average 35 to 40), with 3 nodes,
1,000 reservations/s and 150 requests/s of 4 MiB values. Neither run keeps the limits:

| | Without (`c940ef2`) | With |
|---|---|---|
| Reservations: commit p50; p99 | 20; 165 ms | 24; 114 ms |
| End-to-end p99; failures; elections | 1,040 ms; 0.16%; 6 | 537 ms; 0; 1 |
| Reads and updates of documents | 14/s | 5/s |

## Fragments and a window in the session

The 92% of failures above predate the rate limit. With it, the flood still took the reservations past their limits, and its own
transactions ended by timeout. Separate floods on a busy machine showed that updates do the most harm: reads alone caused no failure,
and updates alone 2.7%. There were two causes.

1. **A log commits in order.** One vote carried up to 16 MiB, and each small vote behind it waited for its copies, its transfer and
   its sync on three replicas. No rate shortens that wait; it only makes it rarer. The leader now logs the values in fragments of
   256 KiB before it validates, each after the previous one has committed. They are stored in place of the vote, so snapshots and
   restarts need no new mechanism. Splitting entries below Raft was rejected by reasoning: the order of the log would remain.
2. **Sessions counted attempts, not bytes.** The nodes divided their capacity among all offered transactions, which got some of their
   reads and timed out, and refused prepares were sent again in full. A session now runs 32 MiB of large attempts at a time.
   Holding back a whole shard after a refusal would have been simpler, but would stop the session's small transactions too.

The first version of the window made it worse (2 documents/s, on a very busy machine): the oldest waiters started just before their
deadline, and timed out halfway. Large waiters are now refused after half of their timeout.

Each change by itself, in the simulator: `LargeValueFloodTest` with 100 writes/s of 4 MiB for 4 s, links of 50 MB/s, a timeout of 2 s,
and one seed. It has no CPU cost per byte, and no large reads.

| Rate limit | Fragments | Window | Slowest small transaction, ms | Large: committed | Refused | Other failures |
|---|---|---|---|---|---|---|
| | | | 362 | 301 | 0 | 99 |
| Yes | | | 201 | 177 | 0 | 223 |
| | Yes | | 28 | 149 | 0 | 251 |
| | | Yes | 305 | 246 | 154 | 0 |
| | Yes | Yes | 31 | 124 | 276 | 0 |
| Yes | Yes | Yes | 31 | 124 | 276 | 0 |

So fragments remove the delay, at half of the large throughput on that link, and the window turns timeouts into refusals. The
simulator suggested removing the rate limit. That guess was wrong on real nodes, where copies and the disk are the bottleneck.
`bin/bench-mixed DIRECTORY 10 --keys 200 --value-bytes 4194304 --rate 300`, alternately on an otherwise idle 32-core virtual machine,
at `fc959e3` with the absent mechanisms disabled:

| | Rate limit only | Fragments and window only | All three |
|---|---|---|---|
| Reservations: commit p50, ms | 6.0, 6.3, 4.5 | 23, 18, 18 | 10, 3.9, 3.8 |
| Commit p99, ms | 118, 91, 67 | 96, 63, 189 | 52, 26, 45 |
| End-to-end p99, ms | 360, 383, 141 | 1,016, 198, 827 | 95, 54, 83 |
| Failures | 0 | 2.4%, 0, 0.15% | 0 |
| Elections | 1, 1, 1 | 0 | 0 |
| Documents served per second | 15, 23, 21 | 30, 36, 27 | 31, 21, 28 |
| Documents that timed out or stayed unknown | 296, 196, 171 | 0 | 1, 0, 0 |
| Documents: commit p50, ms | 117, 163, 136 | 725, 395, 791 | 471, 281, 297 |

The rate limit stays.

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

## 13 GB per node, on separate machines

The set-up and the commands are in `docs/measurements.md`. The load of 26.5 GB took 129 s. All runs are listed in their order, with
2,000 reservations/s. Steal is the approximate share of CPU time that the host withheld from the worst server. Latencies are in ms.

| Run | Documents/s | Commit p50 / p99 | End-to-end p99 | Steal | Limits |
|---|---|---|---|---|---|
| Reservations alone, 30 s | 0 | 9.6 / 23 | 47 | Not sampled | Held |
| Ended before its invariant check | 500 | 14.7 / 63 | 165 | 20% | Missed |
| 30 s after a restart of all nodes | 250 | 9.8 / 34 | 120 | 21% | Missed |
| Warm | 250 | 10.9 / 37 | 68 | 21% | Held |
| Warm | 250 | 7.0 / 22 | 50 | 6% | Held |
| Warm | 250 | 8.9 / 28 | 55 | 12% | Held |
| Rebuild of a follower, 128 s | 250 | 18.8 / 70 | 309 | 27% | Missed |
| The same with throttled snapshots, 113 s | 250 | 13.7 / 74 | 231 | 24% | Missed, also before the rebuild began |
| The machine with the most steal is replaced and rebuilt; throttled snapshots, 112 s | 250 | 9.6 / 26 | 61 | 18% | Held |
| That machine is erased again; no throttling, 169 s | 250 | 14.0 / 48 | 90 | 15% | Held |
| 4.4 GiB per machine, the rest filled by a tmpfs | 250 | 10.8 / 25 | 45 | 19% | Held, also in every 1 s window |

No check found a violation. Of the runs with documents, only the last and the third warm one held in every 10 s window.

**The miss at 500/s is the network.** The first guess was the disk, but a probe's `fdatasync` had a p99 of 1 to 4 ms, and few
collector pauses passed 10 ms. On the server with the most steal, TCP's round trips were 30 to 55 ms instead of 2, and 8% of the reply
bytes were retransmitted, at about 53 MB/s. Its traffic is tunnelled through its own cores. Log entries wait in the same queue as replies.

The rate limit cannot see or remove that queue. It subtracts the present round trip, which includes the queue. And its minimum rates,
32 MB/s of reads and 8 MB/s to each follower, already fill such a link. Two changes were tried, and neither is kept:

- **Subtracting the lowest round trip of 10 to 20 s, with minimum rates of 8 and 2 MB/s.** In a diagnostic minute at 500/s, the commit p99
  of 2 s windows was mostly 40 to 90, as before. The controller reacts only when a fifth of its samples are slow, which does not bound a p99.
- **The same subtraction, and a rate limit of that kind for snapshot chunks,** down to 16 MB/s. The four rebuilds above differ more by
  steal than by this change. A comparison needs quiet machines and a capped link.

Also observed:

- In the first rebuild, a leader that judged itself slow handed over for 5 s. A transfer ends with its leader's term, and that shard
  took 128 s instead of the other's 81.
- The replica comparison of `bench reservation` computes checksums of all documents too, which took 1 to 2 minutes after each run.

## Small rows beside large values

Flushes are atomic, so large values cause tiny level-0 tables of rows, and every eight of them rewrote the base level. The design measurements found compactions of
9.8 times the flushed bytes of rows. RocksDB merges level 0 with itself only below a twentieth of the base level, and that ratio has no option.

| Option | Verdict |
|---|---|
| A higher table count for all workloads | No: a scan reads a block of each table |
| A trigger that follows the table sizes | No: the same, and each change of an option writes a file |
| **Chosen:** `TableMerger` merges the newest tables until level 0 is as large as the base level, or deletes half of it | The table count stays as it was |

With 1,000 reservations/s beside 16 MB/s of updates of 1 MiB values, runs of 60 s flushed 55 to 72 MB of rows, and compacted:

| Version | Multiple of the flushed bytes |
|---|---|
| Merges until level 0 has half the bytes or half the entries of the base level | 3.7, 4.5 |
| The chosen limits, but no merge while level 0 is being compacted, so that eight new tables could await the end of a paced compaction | 3.9, 1.8 |
| The final one | 2.0, 1.6 |

The last two runs ended before the next compaction into the base level, which adds about 1 in the long run.

## The density of 2 TB on small machines

One run each, on one shared machine.

A single node with the defaults of one core and 4 GiB, though free to use other cores, held 14 shards and 14.0 GB without replication. The load took 268 s and 219 s of CPU, and left 14.9 GB.
Its resident memory peaked at 1,617 MiB. After SIGKILL it was healthy in 14 s, and `--verify-all` read 427,005 documents in 73 s. The page cache was not limited.

Six nodes with 2 reserved cores, `--memory-mib 2048` and 2.5 GB each served 2,000 reservations/s beside 500 documents/s, on one disk that other programs used too. The blob
files were evicted from the page cache every 2 s. In 140 s, a backup ran for 30 s, and then one node was erased, and rebuilt in about 45 s. No request failed. The
commit p99 was 44 ms and the end-to-end p99 86 ms, but 72 and 152 ms in the worst 10 s. Before the backup, the commit p99 of most seconds was 9 to 30 ms.

Each of those nodes used 5.4 GB. At 2.5 GB and 12 MB/s of updates, the logs, the superseded versions and the deletions that no compaction has met weigh as much as the data.

## Left

- Values are still copied on the event loop: out of the frame, out of the fragments, into the row buffer, and into each
  reply. A 4 MiB value occupies the loop for milliseconds.
- A scan of 1 MiB values took three times as long as a multi-get of the same size, since each page holds one such value.
