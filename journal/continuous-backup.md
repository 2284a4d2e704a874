# Continuous backup and point-in-time restore

## Problem

A backup recovered only the moment of its snapshot. In a trial, 103 of 230 shipments that were deleted by mistake were younger than a five-minute-old backup.
The [change feed](change-feed.md) has each change and a watermark, so the open questions were how to store it, and how to turn it into a state. Options without figures were compared by reasoning.

## Storing the changes

One process appends a numbered, immutable segment each second. Its trailer has the feed's cursor, so the store alone has the progress, and a crash needs no repair. Conditional creation makes a second process harmless: the loser adopts the winner's cursor.

| Option | Verdict |
|---|---|
| Copy the feed after the snapshot | The feed would have to outlast the snapshot, which takes hours for 2 TB. Both run at once, so the retention only has to cover a pause of the process |
| Require `--resume`, as a plain backup does | That flag protects against an old snapshot, which the changes make harmless. A service manager needs one command line |
| Hold changes back until the watermark covers them | Unbounded memory while one vote is undecided. A reader filters by version instead |
| Nodes export the lag | They would need replicated state per consumer. The process exports it, and a second alert covers its absence |
| New snapshots and expiry inside one location | Not built. A new location does the same with one more command |

The checksum chain of a segment starts from its name and the snapshot's token. So each segment is checked by itself, in parallel, and a renamed or foreign one fails.

A wrong first guess: a segment was stored only if it had a change or a higher watermark. A cursor can start minutes before its version, in records that the client drops. That progress would have been discarded each second, forever.

A tester started two processes at once on an empty location. One released the other's pin as an orphan, or stored a second plan after the first had completed and deleted its own; each restart then failed.
Now the loser adopts the stored plan, orphaned pins are released only after the completion, and a plan counts only if there is no manifest after it.

## Building a state

| Option | Verdict |
|---|---|
| Restore the snapshot, then replay the changes | Writes each version of each key, in order, at the speed of transactions: slower than the peak that wrote them. An export would need a second mechanism |
| The last change of each key, in a map on the heap | 60 million keys do not fit |
| Files by hash bucket, loaded one at a time | One large partition exceeds the memory, and the snapshot's order is by namespace first |
| **A temporary RocksDB with the `max` merge operator** | Chosen. A value starts with its version, so segments load in any order and in parallel |

The state is then the table's live rows, and the snapshot's rows that the table lacks. Each key is written once, and nothing is deleted. The table appears to the restore as 64 more files with deterministic offsets,
so verification, exactly-once batches, `--resume` and several machines are unchanged, and an export is one more visitor. The price is local disk space, and that each machine reads all changes.

## Time

`--at` is a version. A commit is acknowledged only after the cluster time has passed its version. Its version is at least a cluster time after its start, because each upper bound comes from one of its own reads.
So the only uncertainty is that between the operator's clock and the cluster time.

## Checks

`bench reservation` ran at 1,500/s on three nodes, through eight faults: pauses, kills, an emptied disk, and a kill of the backup. Four more threads wrote pairs of rows, and recorded each call's start and end on the wall clock.
20 random times were restored into clusters of 1 to 5 shards. In each, every resource's used capacity equaled its shipments, each pair was whole, no earlier acknowledgement was missing, and `export --from-backup` had the same lines.
Five states had commits that began up to 3.2 ms after their time by the wall clock. That is presumably the offset of the cluster time, which was not measured separately. Five times were after the benchmark's end.

Both runbooks were followed once, with a bucket in SeaweedFS, and with processes in place of systemd units. The [feed's entry](change-feed.md#cost) has the cost.
