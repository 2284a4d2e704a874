# Fewer bytes per commit

## Problem

One machine missed the limits at 64,000 reservations/s. Two runs of `a048fa77` on one quiet host (3 nodes with 5 loops on 16 of 32 cores, 15 shards, 4 million keys) showed why:

| Data on | Commits/s | Commit p99, ms | End-to-end p99, ms | Server CPU, µs | Disk writes per commit |
|---|---|---|---|---|---|
| The disk, 160 s | 59,642 | 154 | 3,670 | 187 | 8.9 KB |
| tmpfs, 50 s | 63,993 | 13 | 40 | 115 | |

In the bad seconds the device completed 150 to 400 cache flushes a second, of 6 to 13 ms each, at 440 to 650 MB/s. The nodes used 8 of their 16 cores. So the limit is the disk's bandwidth.

## Options for the log

An entry has about 1,470 bytes per commit, by calculation: 900 of values, and 550 for 4.5 votes and their decisions. A write changes 4 bytes of a value.

| Option | Bytes per replica, calculated | Verdict |
|---|---|---|
| Commands carry patches of the previous version | 430 | Each follower would read each row before it applies a write, at 15 to 45 µs for a cold one. An incomplete replica has no base |
| Entries carry values and the changed range, and the log keeps only that range | 430 | A replay and a lagging follower need the base from the state, so the log would no longer repair a state by itself |
| LZ4 for each batch | 1,300 | Values are incompressible, and their earlier versions are seconds away |
| Matches at content-defined anchors, in the whole segment | 920 | Needs no knowledge of commands, but about 20 cache misses per commit, and leaves the headers |
| **The state machine names values and versions, and the log patches against its own segment** | 745 | Chosen |

The chosen format is local to a replica, so it needs no new command and no finalization of an upgrade. The layout is only a hint: any offsets give a lossless encoding, and the decoder does not know commands.
A release follows its booking within a second, and hot keys repeat, so about 65% of the values have a base in their segment.

- **A base is always a literal.** Restoring a value takes one read, and no chain.
- **Damage spreads within a group and a segment.** A damaged base makes later entries unreadable, even if the state has flushed its own entry. Recovery checks the compressed entries after any damage in their
  segment, and reports the group as lost. Bases of other groups are not used, so the loss stays with one group. Each payload has a checksum of its restored bytes.
- **The segment is selected at a batch's first compressed entry,** because its patches must not cross into the next one.
- Payloads below an eighth of a sector stay as they are, so an idle commit pays nothing.

## Gains

Single runs at 64,000/s on 32 cores, on different hosts. Bytes are the device's writes, or the sizes of the tables in RocksDB's event log, per commit on three replicas.

| Change | Before | After | Cost |
|---|---|---|---|
| The compressed log, before the first compaction | 469 MB/s, or 7.3 KB | 307 MB/s, or 4.8 KB | About 5 µs on the loops, by a profile. The log threads fell from 14 to 12 µs |
| LZ4 for the tables of metadata, which are mostly the queue | 248 bytes | 89 bytes | Not resolved |

In a loop of synthetic entries, the compressor took 1.5 µs per commit and replica, and turned 1,460 bytes into 793. Branch-free varints, copies by words and a simpler key hash did not make it faster.

## Roofline of the disk

| Bytes per commit | Limit | `a048fa77` | Now |
|---|---|---|---|
| Entries | 1,300: each write as its changed range | 4,400 | 2,400 |
| Padding, terminator and inode: about 10 KB per sync | 400: one sector per sync | 600 | 600 |
| Flushes of rows | 900: each cold row once | 1,400 | 1,360 |
| Flushes of the queue and of outcomes | 220 | 550 | 340 |
| Compactions, over a whole cycle | 470: the live rows every two minutes | About 900 | About 900 |
| Sum | 3,300 | 7,900 | 5,600 |

The limits and the first two rows are calculated, and the others come from the event logs. The rows of the log add up to the device's writes within 5%.

## What was not kept

| Option | Result |
|---|---|
| A tier in memory for hot rows | The flushes confirm the [earlier estimate](storage-layout.md#the-tier-in-memory-was-not-built): rows take 450 bytes per commit and replica, of which cold keys need 260, and hot ones about 60. The write buffers already are that tier |
| LZ4 for rows | 315 bytes less, and flushes that seemed cheaper, though a host's first run also pays for new pages. But the stored size of rows bounds the work of an enumeration's page, and a test found 4,921 deleted rows in one instead of under 4,000. With only level 0 compressed, a compaction could also write far more than it reads, which the disk budget does not expect |
| Flushes, compactions and deletions yield for up to 10 s while syncs take over 4 ms | No gain, see below |

The yield was switched every 16 s in one run at 56,000/s, beside a process that wrote 250 MB/s in half of the seconds. The median second with that writer had a commit p99 of 17.4 ms with the yield, and 16.0 without.
**Wrong guess: every stall is a lack of bandwidth.** That host took 630 MB/s without any delay. Both of its stalls began at under 330 MB/s, in periods with the yield, which did not end them.
So the host stalls by itself too, and fewer bytes only shorten the recovery.

## Rounds of half the length: not kept

With the smaller log, calm seconds at 64,000/s had a commit p99 of 19 ms, but an end-to-end p99 of 71 to 110 ms. About 1% of the requests wait for the hottest keys, of which the first is offered 130 writes/s.
A key's cycle is a read and a prepare, and each stage of a round takes time in proportion to the round's requests. The loops were half idle.

So in a patched build, a loop with over 42,000 requests a second and under 75% utilization asked for aligned rounds of 2 ms, until 36,000 or 92%. A node halved its rounds if all its loops asked.

| Single runs, on different hosts | Commit p50, ms | End-to-end p99 of calm seconds, ms | Hottest key, commits/s | Loops and log, µs |
|---|---|---|---|---|
| 4 ms, 64,000/s, 5 loops | 7.7 to 8.6 | 84 to 108 | 43 | 110 |
| 4 ms, 56,000/s, 4 loops | 7.4 to 8.4 | 55 | 50 | 110 |
| 2 ms, 68,000/s, 4 loops | 7.3 | 40 to 61 | 66 | 127 |
| 2 ms, 40,000/s, 4 loops | 4.7 to 5.6 | 20 | 74 | 147 |

The hot keys gain half of their rate. But the rule also started at 40,000/s, where nothing needed it and it doubled the syncs. The request rate is the wrong signal; the queues of the keys would be the right one.
The control on the third row's host, with 4 ms at 68,000/s, was overloaded under 3 cores of steal, and shows nothing.

## Runs of minutes

All runs had 3 nodes on 16 of 32 cores, clients on the others, 4 million keys, the default skew, and no violation. **None at 48,000/s or more held the limits, so four times PostgreSQL's peak is missed.**
PostgreSQL 18 saturated at 16,910 and 17,767 commits/s, on the hosts of the first and of the other rows.

```sh
bin/intervalkv bench reservation --nodes 3 --shards 12 --loops 4 --server-cpus 0-15 --client-cpus 16-31 \
  --keys 4000000 --rate 68000 --seconds 180 --warmup-seconds 40 --no-check-history
```

| Build, in the order of the runs | Offered | Mean steal, cores | Commits/s | Commit / end-to-end p99, ms | Failures | Server CPU, µs | Disk writes per commit |
|---|---|---|---|---|---|---|---|
| `ac93e036` with the yield; 5 loops, 15 shards | 64,000/s, 110 s | 0 | 63,640 | 71 / 905 | 0.5% | 172 | 5.9 KB |
| `01fc6e1d` with halved rounds | 68,000/s, 180 s | 7.4 | 42,369 | 203 / 7,012 | 38% | 263 | 7.7 KB |
| `678d0f45` | 40,000/s, 150 s | 4.5 | 37,148 | 89 / 549 | 7.1% | 251 | 10.9 KB |
| `01fc6e1d` with halved rounds | 58,000/s, 180 s | 4.3 | 51,710 | 150 / 4,686 | 11% | 221 | 7.2 KB |
| The same | 40,000/s, 150 s | 0.6 | 40,003 | 17 / 37 | 0 | 189 | 6.6 KB |
| The same | 48,000/s, 180 s | 0 | 47,487 | 62 / 315 | 1.1% | 172 | 6.4 KB |

The last run had an end-to-end p99 of 19 to 25 ms in its median seconds. It failed in one stall of about 5 s, in which the disk took under 300 MB/s while it discarded 130 to 160 MB/s of deleted tables. Most long stalls of the other runs
also came with discards, which is the next thing to isolate. The two runs at 40,000/s give a CPU ratio of 0.75, but they differ in steal, and the new build had the halved rounds. **A ratio of 0.6 with compactions is not shown.**

| Other checks | Result |
|---|---|
| One idle client's median commit, alternating every 100 ms with `678d0f45`; three periods of 10 s | 1,128, 1,011 and 910 µs, against 1,170, 989 and 899 |
| The same on a busy machine | 2,514, 4,930 and 2,453 µs, against 2,585, 2,721 and 2,466. The outlier was not traced |
| A node of `71ba47ea` is killed at 20,000/s with 4 million keys, and started a second later; one run on 16 cores | Healthy after 13.6 s |
| 15 minutes at two thirds of the highest rate | Not run |
