# Damaged replicas

## Problem

Any checksum error moved all loops of a node to `damaged/`. Nothing read cold data, so errors accumulated until one command found them
together. Two flipped bits, in different shards on different nodes, left all 13 shards of a three-node cluster without a leader for good.
An emptied log directory looked like a new one, and a deleted data directory was not noticed at all.

## What RocksDB does

From its source (`error_handler.cc`, `db_impl.cc`, `db_impl_compaction_flush.cc`, `version_edit_handler.cc` of 11.14) and `RocksDbDamageTest` on 11.8.1:

| Finding | Consequence |
|---|---|
| With `paranoid_checks`, a damaged block in a compaction is an unrecoverable error, and one damaged table fails the open | The option is off |
| Without it, failed flushes and compactions are retried after 1 s, forever | `BackgroundErrors` stops the database after any failure but damaged input |
| Java's `BackgroundErrorReason` lacks the reasons of a database without a log | `onBackgroundError` is not used; error counts are compared instead |
| `DeleteFilesInRanges` skips level 0, and files that reach outside the range | A damaged file cannot be dropped. Level-0 tables span all replicas anyway |
| Java has no paced verification, and none for blob files | The scrub compares file checksums of tables, and parses blob records |

## Options for the state

None of the rejected ones was built, and nothing was timed.

| Option | Verdict |
|---|---|
| Delete the replica's range, and install a snapshot | The block stays, and fails every later compaction until writes stall |
| One database per replica | Exact, and needs no copy. But it multiplies flushes, files and memtables on the main path, and needs a migration |
| Stop the node, and copy the readable replicas | Two nodes that do this at once stop every shard for the length of the copy. A restart beside a dead node also needs an operator |
| Copy them while serving, with each batch written to both databases | Chosen. It costs free space of one loop's size, and nothing while there is no damage |

The copy is also the diagnosis. A first plan blamed the replica whose read had failed. That is wrong for a damaged filter, which fails lookups
of all replicas and holds no data, and for reads that pass other replicas' rows. So a failed read only suspends its replica.

Rows are ordered by namespace first, and a replica finds its namespaces by seeking. A damaged block at such a seek target may hide a namespace,
so the replica counts as lost. A stored list of namespaces would avoid that, at the price of a format change.

A replica without state still needs its applied position and membership in order to vote and to hand over its log. `LoopRecord` keeps a copy,
written after each flush and before the log is truncated. Its existence also tells an emptied log from a new one.

With one replica per shard, a rewrite would drop the readable rows of the only copy. Such a node still stops, and its scrub only reports.

## One bit cost all replicas

On nine machines, 5 of 16 repairs after random bit flips lost 12 or more replicas of a loop. The search for namespaces was the first suspect, but
three of the five were in the properties or the metaindex, without which a table does not open. And one block of a small table does hold entries of all replicas.

The store of `BitFlipRepairTest` has 12 replicas, 4 namespaces, 8 tables and 2 blob files. The lost replicas in 300 flips:

| Part | Flips | Before | After |
|---|---|---|---|
| Data block of rows, with entries of 3 or 4 replicas | 30 | Exactly those in 20; all 12 in 10 | 0 |
| Data block of metadata | 30 | 2 or 3 in 15; all 12 in 15 | 0 |
| The only data block of outcomes or of blob references | 60 | 11 or 12 | 0 |
| Filter, index, range deletions, properties, metaindex | 80 | 0 in 16; 11 or 12 in 64 | 0 |
| Table footer | 40 | 11 or 12 | 0 |
| Blob header or footer | 20 | 11 | 0 |
| Blob record | 40 | 1 | 1 |

Exact attribution of data blocks would have improved about 10 of these, and is unsafe where a block may hide a namespace. So `BitFlipCorrector` restores the file before a
replica is declared lost. The manifest has each table's CRC-32C, which locates one bit in up to 256 MiB. Random damage of a 64 MiB table imitates one bit in 1 of 8
cases, so the block checksums, which use another function, must confirm the result. The copy still follows, and still decides which replicas are intact.

Wider damage, and tables of 0.1.0, which have no file checksum, cost what the column "Before" shows. So does the compression type in a blob header, which RocksDB caches
unchecked. A first measurement was too favorable, because copies of a table share their keys in the block cache.

## The log

A running node needs nothing from a damaged segment: unapplied entries are in memory. It flushes and releases the segment.

At startup, losing the loop's whole log would repeat the original fault: a small cluster has all its data there. Recovery skips the gap, and by the
log matching property a group is complete if a later record continues it. That alone would lose each group without a later record, which near the end
of the log is most of them. Entries have their own CRC-32C, and its linearity proves whether the damage of a batch lies inside entries only
(`DamagedBatch`). Then only their groups are lost.

Correcting single bits by the checksum was first rejected, since it covers no other damage. But one bit in the last batch of two nodes then still stopped all
their shards: a peer had witnessed both batches, so both disks were old. `BitCorrection` now runs first, and the entries' checksums guard against a false correction.
Keeping the intact entries of a last batch would cover more damage. It was not built, because each torn write of a power loss would then look like a lost entry.

Two holes remained. A flipped group id named another group, so the true one lost its last entry unreported; that field alone is corrected by the checksum.
And a gap could hide the hard state of a follower that then stored entries of an earlier term. Treating each group without a later hard state as lost would
lose nearly all of them, so such entries repeat it instead, which costs nothing in the current term.

## Left open

An install still deletes the receiver's old state before the new one is complete. That state is behind the leader's log, or damaged and kept in the
replaced database. [Two such installs](bugs/interrupted-install-lost-shard.md) could leave one state. An unreadable sector of a log still fails each start.

## Mistakes

- An idle loop never released a damaged segment, because only a batch writes the next checkpoint. The simulator found it in 10 of 2,000 seeds.
- The first scrub continued to the newest file, so a log that grew faster than 4 MiB/s kept it from ever returning to the state. A pass now
  ends with the files that existed at its start.
- Scrub steps ran on the loop's ticks, which are rare on an idle loop. One seed in 3,000 left damage unfound for a minute. They now have a timer.

## A replica that the rewrite did not copy

In seed 1362603, on `b515e2a` without `241592f`, one replica had the right applied index and none of its older rows. Its node had started with an old node directory and a
current, damaged database. The damage failed the listing of stored shards, and the fallback, the old loop record, lacked the shard. A newer map then opened
the replica during the rewrite, which assumes that a replica opened later is empty.

Startup now asks the store about each shard by itself, and opens every one whose absence it cannot prove. The fallback is gone. With only that change,
the seed's trace is equal up to that start, and it passes.

## A destroyed table without space for a copy

A destroyed block fails each compaction that reads it, and only a copy of the whole database removed it. A disk of 1.5 times its data has no space for that.

| Option | Result |
|---|---|
| Delete the table's range, and compact | A compaction reads the block whatever covers it |
| `deleteFilesInRanges` in the open database | It skips level 0, and a crash before the range is written again would leave replicas with missing rows |
| Discard the database, and rebuild all its replicas | Two nodes with damage in different shards would lose data. Not built |
| **A checkpoint without the table** | Chosen. Its files are hard links, and one appended `MANIFEST` edit drops the table |

The table may have hidden older entries, so its whole key range is deleted in the checkpoint, and the ordinary copy then writes only that range. The marker, the mirrored
writes and the switch are those of a whole copy. The copy still reads every replica, and one whose entries cannot be read is still fetched whole from another node.
A table of level 0 can span its column family, and one of `large_rows` stands for the values of its keys, so those can need much space.
