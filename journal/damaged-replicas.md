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

## The log

A running node needs nothing from a damaged segment: unapplied entries are in memory. It flushes and releases the segment.

At startup, losing the loop's whole log would repeat the original fault: a small cluster has all its data there. Recovery skips the gap, and by the
log matching property a group is complete if a later record continues it. That alone would lose each group without a later record, which near the end
of the log is most of them. Entries have their own CRC-32C, and its linearity proves whether the damage of a batch lies inside entries only
(`DamagedBatch`). Then only their groups are lost. Correcting single bits by the checksum was rejected, since it covers no other damage.

Two holes remained. A flipped group id named another group, so the true one lost its last entry unreported; that field alone is corrected by the checksum.
And a gap could hide the hard state of a follower that then stored entries of an earlier term. Treating each group without a later hard state as lost would
lose nearly all of them, so such entries repeat it instead, which costs nothing in the current term.

## Left open

An install still deletes the receiver's old state before the new one is complete. That state is behind the leader's log, or damaged and kept in the
replaced database. An unreadable sector of a log still fails each start.

## Mistakes

- An idle loop never released a damaged segment, because only a batch writes the next checkpoint. The simulator found it in 10 of 2,000 seeds.
- The first scrub continued to the newest file, so a log that grew faster than 4 MiB/s kept it from ever returning to the state. A pass now
  ends with the files that existed at its start.
- Scrub steps ran on the loop's ticks, which are rare on an idle loop. One seed in 3,000 left damage unfound for a minute. They now have a timer.
