# What every replica does for an entry

## Problem

At 55,000 reservations/s on 16 cores, the three replicas together used about 23 µs per reservation to apply entries, 15 on log threads and 11 on
state writers. That profile omitted RocksDB's own threads, which the profiler's `cpu` event did not sample.

Runs below used an 8-core virtual machine: 3 nodes with one loop each, 15 shards, 400,000 keys, `--skew 0`, 12,000/s for 14 s after 26 s of warm-up.
Thread times are from `/proc/*/task/*/schedstat`, in µs per reservation for all nodes. Each row is one run, and equal runs differ by about 3%.

## Sharing syncs

A loop synced three times per round: once for its own leaders, and once for those of each peer. A sync costs about 110 µs of CPU at 500 bytes and
127 µs at 60 KB, mostly for three requests to the virtual disk and their wake-ups. So their count matters, not their size.

| Variant | Syncs per commit | Loops | Log threads | Server | Commit p50, p99 in ms |
|---|---|---|---|---|---|
| Immediate syncs | 0.15 | 146.8 | 28.5 | 216.8 (1 s of steal) | 8.3, 26.6 |
| A leader's entries wait up to 2 ms for a peer's | 0.11 | 144.3 | 24.4 | 204.4 | 8.1, 17.0 |
| **Rounds start at multiples of 4 ms of the wall clock, and a batch waits up to 1 ms for all leaders** | 0.06 | 139.6 | 17.3 | 194.4 | 7.9, 16.4 |

The guess that the wait would lengthen commits was wrong, probably because entries no longer queue behind another leader's sync.

- Only rounds of the maximum length are aligned, so an idle commit never waits.
- A batch waits for as many groups as the previous round had. A dead peer therefore costs one wait, and a loop that leads all its shards none.
- Clocks affect only speed. If they differ by over 1 ms, or zones are distant, the first batch of a round waits 1 ms and may gain nothing.
  The two followers can commit without it. This was not timed.
- One sync thread for several loops was not built: each log is its own file, so the syncs would only be serialized.

Direct I/O was not built either. In a C program, a sync of 60 KB cost 84 to 106 µs with `O_DIRECT` and 73 to 101 µs with `O_DSYNC` too, instead of 127.
That is 2 to 3 µs per reservation at 0.06 syncs, and reads for lagging followers would go to the disk.
About a quarter of `fdatasync` is a write of the inode (`sync_inode_metadata`), presumably for its modification time.

## Applying entries

A decision missed the cache on the vote table, the vote, the vote's writes and the row index, one after the other. `ArrayPrefetcher` now loads the
entry and the vote table in order, and the other three for many decisions at once.

| Change | Before | After | Method |
|---|---|---|---|
| Prefetching, and an entry's mutations in primitive arrays | Loops 152.0 | 146.8 | One run each; hardly above the noise |
| The same with the two changes below it; `applyCommand` and `markApplied` | 32.4 | 22.4 | Two profiles; the later one had heavy steal |
| Ids read into primitives, since lower inlining limits defeat escape analysis | 25.0 KB | 22.3 KB | One run each. The prefetching had raised it from 23.5 |
| Rows written namespace by namespace, so that RocksDB's inserts continue from the previous one | Writers 12.1 | 9.2 | Other changes lie between, none in the writer |
| Reused outcome writers and vote reader; a cheaper suffix comparison | 23.3, 23.0 KB | 22.3, 22.4 KB | Alternating runs on an overloaded machine, so their times show nothing |

Two changes were not timed by themselves. A follower starts its sync before it applies entries. A replica retains 128 KiB of applied entries instead
of 1 MiB unless a follower lags, because each young collection copies them.

## Flushes

RocksDB's flush and compaction threads use 12 µs. Half of it is in `write`, probably for new pages of the page cache, which are slow in these
virtual machines. `use_direct_io_for_flush_and_compaction` lowered them to 3.8 µs, but the server's total was 159.0 against 156.5 µs, and the
commit p99 14.8 against 12.9 ms (one pair). The first read of each new table or large value would also need the disk. It stays off.

## Not built

| Idea | Why not |
|---|---|
| Followers index their rows lazily | A new leader would first index up to 100,000 rows per shard on its loop |
| A decision names its vote's position; shorter commands | They change the log's format, and the prefetch already hides the lookup |
| Pooled entry arrays, which would save up to 5.2 KB per reservation | Raft, undecided votes and the writer thread share an entry. Reuse needs a reference count, and a mistake in it stores wrong values |
| Sorted table files instead of memtables | With ordered inserts, the memtable is a fifth of the writer's time |
