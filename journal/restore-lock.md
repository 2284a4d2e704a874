# Locking a cluster for a restore, and protecting rows from an import

## Problem

An audit of 0.1.0 found that a restore overwrote 59 of 61 bookings that the cluster had acknowledged meanwhile, and that
`restore --overwrite` left 2,286 shipments without resources (the audit's figures). `import --resume` after a kill just before
`COMPLETE` wrote everything again, because completion deleted the only record of the job.

## Where the lock lives

The options were compared by reasoning; only the last was built.

| Option | Result |
|---|---|
| A row that each transaction reads | One more participant for every reservation, and enforced only by clients |
| A flag in the cluster map | It spreads by gossip, and is not ordered with a shard's votes. A new leader can have an older map |
| A lease in each shard | Unlocks by itself after a kill, which is wrong once a row is written |
| A record in each shard's log | Ordered with the votes. Costs one byte per request and a few comparisons |

Locking all shards independently lets two restores get half each, and a delayed duplicate lock a finished cluster. One rule solves both: a
shard adopts only a higher sequence number, and a record goes to the first shard before any other.

## What the first sketch missed

- Refusing requests on arrival is not enough. A prepare can wait in a queue and vote after the lock, so the vote checks again, and so does a read before it answers.
- A transaction that read an absent key before the lock could commit after the unlock, at a version between two batches. That is
  serializable, but shows half a backup. Hence `minVersion`.
- Locking before any check would interrupt a live cluster for each mistaken command, and leave it locked after a kill. So an unlocked check comes first.
  Only a cluster that gets its very first row between the two checks is locked briefly.
- `--abandon` must not delete rows in that interval, since they belong to applications. Hence the phase `CHECKING`.
- A follower that relays a request sent only its body, which would have dropped the run id.

`RestoreUnderFaultsTest` passed 1,500 seeds (`-DrestoreSeedCount=1500`). Its 40 default seeds fail if applications are admitted, or if any run id is.

The role stays `client`, as in 0.1.0. Such a certificate can already delete every row.

## Import

Each batch reads its keys in its transaction. The difficulty is that the last line of a key wins: a row of an earlier batch may be
replaced, and an application's may not.

| Option | Result |
|---|---|
| Refuse repeated keys | Breaks documented input, and finding them needs 8 bytes of memory per row |
| Remember the commit version of each batch | Unrelated transactions can commit at the same version |
| Store 4-byte key hashes under that version | Chosen. The memory stays constant, and the rows are deleted at the end |

A first pass reads all keys, so that the usual mistake writes nothing. It obeys the rate limit, which a test at 100 rows/s showed by timing out.
A complete import leaves one small row under its content id, and `--resume` never starts an import.

## File modes and syncs

RocksDB creates its files with the umask, which an embedded node cannot set, and `chmod -R` would alter the change time of `origin`.
So the directories get the mode 0700. A directory with the sticky bit is left alone.

Backup files beyond the 512 that stay open are synced after each page, through the descriptor that wrote it. Manifests and checkpoints had
the same defect: they were closed, opened again and then synced. The log, `AtomicFile` and certificates already sync through the writing descriptor.

## Review

- An idempotent request that failed on the new, empty cluster left a fence row. No user can delete it, so every restore was refused. The emptiness check now ignores fences; the backup's row replaces one.
- `status` called a locked cluster healthy. It now exits with 4. `/ready` is unchanged, because the restore itself may connect through a load balancer.
- A restore stays with the role `client`. `RestoreRun` locks only after an emptiness check, and deletes only from `WRITING`, which needs a second one under the lock. A program that
  sends its own records could lock a live cluster, but that role can also delete every row. Releasing another session's pin makes its backup fail, and never wrong.

## The gap after `init`

An application that reconnects by itself [reached the new cluster first](bugs/restore-served-empty-cluster.md). The options were compared by reasoning.

| Option | Result |
|---|---|
| The runbook stops all applications | One forgotten process books twice |
| `init` takes the lock as its last step | The shards serve before that, and a killed `init` leaves them open |
| **A constant flag in the map, from the founding map on** | Chosen. The objection to a flag above does not apply, because every map has it. A shard without a record then counts as locked |

The initial lock is the phase `CHECKING` without a backup. `--abandon` returns such a cluster to it, and never unlocks it: a repeated command would otherwise reopen the gap. At first only the tool did that, and a tester unlocked the cluster with the tool of 0.3.0; now the leader does too. `init` sends the flag only if it is set,
so a node of format 6 refuses the request.
