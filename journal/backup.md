# Backup, restore, export and import

The only backup was to stop all nodes and copy their directories, which ties the copy to one shard map. The options below
were decided by reasoning, unless they have figures.

## Rows through the client, not RocksDB checkpoints

Checkpoints would copy at disk speed, but they hold undecided votes and three replicas, belong to different log positions,
and fit one shard count. A pinned snapshot is already one consistent version, and its reads already survive failovers. The
cost is that a restore runs at the speed of transactions.

## One cursor for all namespaces, not a list of namespaces

A list needs its own consistency argument (undecided writers that create a namespace), its own paging, and a cursor per
namespace and shard, which is unbounded. A flag on the enumeration reuses the wait for undecided writers, and leaves one
cursor per shard. Storage orders by namespace first, so such a cursor is a position in exactly one shard, and the client
refuses it for any other range. The simulator uses these cursors in a quarter of its enumerations.

## The progress of writes is stored in the cluster

A local progress file cannot be atomic with a commit, so a resumed run would repeat batches and undo later writes. It also
cannot tell another machine that the data is partial. Each batch therefore reads a job row and advances a position row in its
own transaction. That gives exactly-once batches, fences a second process and late attempts, and lets `status` list what is
incomplete. It costs one read round and one more participant per 1,000 rows.

An import has 64 sequences by hash position. Splitting the file by offset would have lost the order of a key's lines, and
spread every batch over all shards.

## Refusals

- Both writers read their whole input first. Skipping bad lines would leave a partial import that exits with success.
- `--resume` is explicit. An automatic resume would hand a scheduled backup an old version without notice.
- A restore refuses a cluster with rows. Deleting them for the user would make a wrong `--connect` destructive.
- Idempotency rows expire by their write version, so a restore extends them. Keeping the old age would need a new row format,
  and the promise is only a minimum.

## Checksums and throttling

Each block's CRC includes the previous one, and the manifest holds the last. That detects reordered blocks and foreign files
like a whole-file digest, but its state fits in a checkpoint. The test changes and truncates a file at every offset.

Workers take one page of each shard in turn. Reading shards to their end, 8 at a time, would put a limit that is sized for 90
nodes on 8 of them. The limits are fixed rates; nothing measures the application's latency.

## Review

A review by a reader who had not written the module went through each step at which a command can die.

- **A wrong result.** Both writers read their input twice, and noticed a change only at the end of a file. The batches before
  that had committed with their positions. After the original input was put back, `--resume` skipped those positions and printed
  `COMPLETE`, with rows of the other input. A nightly copy over a backup directory during a restore is enough, since rows of one
  size give the same block offsets. The first pass now keeps 4 bytes per block or 256 KiB, and the second checks each part before
  it writes a row. Comparing modification times was rejected, because `rsync` and `cp -p` preserve them.
- A crash between the publication and the deletion of the checkpoint made `--resume` fail on its own result, and left the pin.
  A last checkpoint now precedes the publication, and the pin is released before it is deleted.
- No misread among 48 variants of a JSON Lines file, as editors and other tools save it. Counters such as `800.0` were refused,
  and the messages for a JSON array, UTF-16 without a byte order mark and carriage returns did not name the cause.
- Checked by reading, without a finding: a read below an expired pin fails; each checkpoint follows the sync of its bytes and of
  the directory. Checked by running: a gateway of the old cluster is refused by a restored one at the same address.

## Measurements

One run each, on 12 cores of a machine with a load average of 20 to 75 from other work; 3 nodes with one loop each, 12 source
shards and 5 target shards. Seconds of wall time with `--unthrottled`, and the command's CPU seconds in parentheses, before
the changes below:

| Input | `import` | `backup` | `export` | `restore` | `restore --verify-only` |
|---|---|---|---|---|---|
| 100 rows | 2.9 | 1.3 | 1.5 | 3.5 | 1.2 |
| 2 million rows of 256 bytes | 45.7 (38.7) | 9.4 (10.6) | 9.0 (15.0) | 29.6 (16.5) | 1.4 |
| 256 rows of 4 MiB | 30.5 (33.4) | 9.0 (10.0) | 11.7 (16.3) | 20.4 (11.4) | 1.2 |

- An import of 4 MiB values reached 2.7 GB of resident memory, with the JVM's default heap of a quarter of the machine. The
  launcher now caps the heap at 2 GiB, which suffices at parallelism 64 (2.1 GB resident for an import, 2.5 GB for an export).
- An export built each page in a `StringWriter`. Building bytes took 1 GiB of 4 MiB values from 19.1 to 14.8 CPU seconds at
  parallelism 8, with no gain in wall time (10.8 and 11.1 s), and from 21.8 to 14.5 at parallelism 64 (14.4 and 10.5 s).
- An import takes 1.5 times as long as a restore of the same rows. Its checking pass explains only 3 to 6 s. The rest is not
  profiled; a restore's batches are sorted by hash, and an import's are not. A later pair of runs at a load average of 15 did not
  repeat that ratio: 1.5 million rows took 11.4 s and 9.9 s, with 19.4 and 9.4 s of user CPU time. The import parses its file twice,
  and nothing was changed for a gap of 15%.
- A backup of 87 s with `--pin-seconds 10` completed, past the 40 s for which an unpinned version stays readable.

### Why writing takes longer than a backup

Profiles on an 8-core virtual machine, which ran the command and three new nodes without a warm-up, and was 65 to 85% busy.

- An import parsed its file three times, and read every key twice. Since `2238f4f8` it omits the comparison if its namespaces are empty. Its 64 sequences also
  filled together, so reading and writing took turns, and a batch read three bookkeeping rows one after the other. Together, not isolated: 38.6 to 29.7 s for
  2 million rows of 200 bytes, and 8.3 to 7.8 s for 100,000 rows of 1,000 bytes.
- A restore did not get faster: 19.6 s for those 2 million rows, against 4.5 s for their backup. The JIT compilers take 45 to 60% of the nodes' CPU time in such a run.
  The rest is flat, and is the work of three replicas where a backup reads one. The largest part, a fifth, is the lookup of each absent key. With 33 KB values, the
  rate rose from 33 to 64 MiB/s as the code was compiled.
- The parallel collector with huge pages took an import from 23.4 to 21.3 s, and left a restore as it was. It needs a larger heap, and was not adopted.
- Not built: a restore that ingests sorted files on each replica, past the log and the validation. Nothing less would approach the time of a backup.

### Under load

`bench reservation --keys 1000000` ran for 100 s. Meanwhile a backup, an export, an import of 200,000 rows and a second backup
ran with the default limits, and node 1 was killed 5 s into the second backup. That backup was restored into 5 shards and
exported, and a script compared each resource's capacity with the shipments: no violation, at 2,500 requests/s (22,626 live
shipments) and at 1,000 (4,566).

These runs do not show that the default limits keep the latency limits, because the load missed them without any transfer.
Median of the per-second commit p99 in ms, at 1,000 requests/s:

| Data on | Before | Backup | Export | Import | Backup and kill | After |
|---|---|---|---|---|---|---|
| A shared disk | 76 | 49 | 46 | 44 | 71 | 53 |
| tmpfs | 42 | 80 | 31 | 34 | 90 | 24 |

CPU time is less sensitive to that noise. With 256-byte rows and the default limits, a node used 0.25 cores during a backup
and 0.37 during an import, against 0.04 when idle.

### The default read limits

`bin/bench-backup ... --keys 1000000 --skew 0 --rate 25000 --warmup-seconds 14 --seconds 11 --no-check-history` at `fc959e3`, on an
otherwise idle 32-core virtual machine. The defaults were 30,000 rows and 20 MiB per second and node, and the backup took 12.5 s.

| Run | Commit p99, ms | End-to-end p99, ms | Failures | Elections |
|---|---|---|---|---|
| 1 | 127 | 782 | 2.9% | 20 |
| 2 | 64 | 477 | 0 | 6 |
| 3 | 43 | 379 | 0 | 6 |

All three missed the limits. There was no control run without a backup, and the warm-up was short, so the backup's share is
unknown. On a machine with a load average of 30 to 60, one run at 12,000/s kept the limits during its backup (28 and 55 ms), and
one at 25,000/s missed them both before and during it. The defaults were lowered to 10,000 rows and 10 MiB, which still copies 2 TB
from 90 nodes in about 35 minutes. That setting has not been measured. A suspect that no rate limit removes is the first page of each
shard, which makes its leader write its whole row buffer.

A later [comparison](earlier-measurements.md#backup) of the seconds with and without a backup, on one node, found a difference of 1.5 ms in the commit p99 at
4,000 requests/s, and none under overload, in which the backups still completed. So the defaults stayed. No test asserts this: the cost of a page is CPU and disk time,
and the simulator charges a fixed time per frame. `AdmissionTest.delaysEnumerationPageUntilTheThresholdHasDecayed` covers the part that is logic.

## Buckets and several machines

One process restored 55 MB/s and copied 171 MB/s, by the design documents, so 2 TB took 10 and 3 hours. A bucket can neither append, rename nor lock, and the old backup needed all three.

| Option | Verdict |
|---|---|
| One multipart upload per shard | Rejected on paper. Parts have at least 5 MiB, so a slow backup has no checkpoint for minutes, and directories would need a second mechanism |
| Segments and one checkpoint object per machine | Rejected on paper. A resumed run must delete the segments after its checkpoint, which damages the backup if the old process still runs. That needs a fence |
| Segments that end with the next cursor, created only if absent | Chosen. The objects are the progress. Of two writers, the second continues after the first one's segment, so there is no lock, and any machine count can resume |
| Machines pick shards at random | Rejected on paper: with 12 shards and 32 threads, nearly each segment would be read twice. They divide the shards by index, and take over others after 30 s without progress |

A segment is named by its offset in the shard's file, so a file of format 1 is one segment, and needs no other reader. A gap names the missing object.

The machines of a restore share the run id of machine 0. They must all verify before any writes, and the cluster is their only channel, so machine 0 locks it first. A file's position row, created as 0, says that it is verified.

Costs: a backup reads up to 7 MiB of one shard in a row instead of one page, and the AWS SDK adds its jars to the archive.

**Wrong guess:** in a directory, "create if absent" was a check and a rename, because two writers would have to pass the check within microseconds. But all remaining machines take over the shards of a failed one at the same time.
With renames of 300 ms, an independent test damaged 4 of 5 backups that printed `COMPLETE`. It is now a hard link, which excludes file systems without them.

An independent test found a false success. After an interruption, the same command was repeated without `--resume`: machine 0 refused, but machine 1 joined the old plan, took over all shards and printed `COMPLETE`
for an old snapshot. A machine now records its index, and compares the snapshot's age with `--retry-seconds`.
That left the case of a machine that had never joined, within that time. It cannot tell a live run from an interrupted one, so it now copies, but only machine 0 or a process with `--resume` writes the manifest.
The cost: after the death of machine 0, a backup needs `--resume`, which then copies nothing.

## Why four machines were not three times as fast

On separate machines, four clients had been 1.8 times as fast as one. These runs stand in a core for each machine, beside three nodes with 36 shards on 10 or 12 cores, without a warm-up. The host withheld up to half of the CPU time. One run each, with `--unthrottled`:

| Operation | One client: wall time; its CPU, s | Four clients: wall time; CPU of each, s | Other CPU with four, s |
|---|---|---|---|
| Backup of 2.3 GB to SeaweedFS on two cores | 53; 38 | 38; 21 | SeaweedFS 34, nodes 37 |
| Backup of 2.9 GB to a tmpfs | 36; 27 | 24; 16 | Nodes 41 |
| The same with a reused segment buffer | 26; 20 | 12; 9 | Nodes 25 |
| Restore of those 2.9 GB | Not run | 53; 21 | **Nodes 264** |

A first backup with the reused buffer and four clients, on cold nodes, took 20 s. With 8.9 GB, that took 41 s; the series ended at a disk quota, while one client ran at 99 MiB/s.

- **Each process has a fixed cost,** by these figures 12 s of CPU, and 15 s with the AWS SDK. So a run of a few GB mostly measures compilers and page faults. New segment buffers were promoted, and grew each heap to 1.9 GB. With a reused one it stays at 250 MB, and the fixed cost is 5 s.
- **The cluster limits a restore.** Its nodes spend 90 ms per MB, with their compilers, against under 30 in a client. More clients help only a cluster with several times their cores.
- **A shard's file is one sequence.** So at most as many requests run as the backup has shards, and 12 shards give four machines 12 instead of the 8 of one. The earlier run's shard count was not recorded.

On an otherwise idle 32-core virtual machine, both builds alternately copied 6.5 GB into a tmpfs, from nodes on 28 cores. Wall times in s:

| Build | Four clients, on nodes that have just started | One client | Four clients |
|---|---|---|---|
| `4978ad89` | 18.6, 11.6, 10.9 | 20.6, 20.1, 20.9 | 11.5, 10.6, 10.8 |
| `ff9a1257`, with the reused buffer | 9.5, 9.1, 9.3 | 16.0, 16.5, 17.1 | 8.3, 8.5, 8.5 |

The buffer saves a fifth of the time, and the ratio stays below 2. The clients' cores were busy for 85 to 97% of their runs, and the nodes used under 4 of their 28. That fits a fixed 6 s and 600 MB/s per client,
by which a factor of three needs about 30 GB. **No run has shown that factor.**
