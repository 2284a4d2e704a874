# Change feed

## Problem

A consumer of changes had to poll an outbox that the application maintained, and a backup could recover only the moment of its snapshot. Both need each committed change in
the order of its key, and a version through which nothing is missing. There is no sequencer: a shard installs rows in log order, which is not version order, and an undecided vote can commit far in the past.

## Where the changes are stored

The options were compared by reasoning. Only the last one was built.

| Option | Verdict |
|---|---|
| Read the Raft log | It is truncated after seconds, and a repair skips it. A vote's values and its version are in different entries |
| An index of (version, key), beside row versions that a pin retains | Saves the second copy of each value. But a pin holds the garbage of all namespaces for the whole retention, and slows their reads. Each change costs a random lookup. Index entries arrive below versions that were already read, so nothing can be delivered before the watermark. The index needs its own repair, or a row per change |
| Records in a new column family, keyed by log index | The design review's proposal. Range deletions make its retention cheap. It needs another phase of the repair, and changes to the checksum, the scrub, the rewrite of damaged tables, the buffers and the memory engine |
| **Records as ordinary rows with consecutive numbers** | Chosen. Storage only has to hide them from enumerations. The price is a tombstone per record |

A record has up to about 64 KiB of changes. Its key is the feed's id and its number, in one partition that hashes into the shard's range. Every such row has version 1, and its tombstone version 2.
So a deletion needs no lookup, and is at once below the gc version, which a commit of an old vote can be too. Pages are point reads of consecutive keys, because a scan would force the write buffer out at each poll.
For the same reason these rows do not count in a buffer's lowest version, for which enumerations wait.

Repair in place needs two facts: a version of a row never changes, and applying an entry reads no row. Both hold. The next number is in the header, which the snapshot installs, so an incomplete replica writes the same new records
and tombstones as the others, and its comparison fetches the older ones. It answers nothing before that.

## Safety

**Order.** A put or a delete holds its key exclusively, and votes above its last version. Adds become rows only when they are settled, in version order. So each key's rows are installed in version order.

**Watermark.** Twice a second, the leader raises the read version of the whole shard to `F`, one second ago, and logs `AdvanceFeeds(F)`. Applying it sets

    watermark = min(F, lowest lower of the undecided votes that modify the namespace - 1, lowest version of its unsettled adds - 1)

1. A vote later in the log has `lower > F` if it modifies a key. This leader checks the read version, from which an intent exempts nobody. The command raises the max version, at which a new leader starts, and a transfer carries the read version.
2. An earlier vote is undecided, or is an unsettled add, or its rows are in earlier records. A commit is never below its `lower`, also with deferred reads.
3. So no later record has a change at or below the watermark. Each writing participant has a vote, so the minimum over all shards covers whole transactions.

The watermark is replicated state, and each record stores the one before it, so a consumer far behind gets watermarks too. A read promises nothing and needs no barrier, although it may first log the end of the open record: a replaced leader returns a prefix of the true sequence.
Only its refusals could be wrong, so they wait for a barrier.

**Start.** A feed stores the shard's max version at its creation, which is at or above each row that it lacks. A cursor starts at the highest of these, and drops the changes through it, so no transaction is partial. A pin
that follows the creation is at or above it. The feed's id is the index of its entry, so a cursor of a deleted feed cannot continue in its successor.

**No gap.** A page has consecutive numbers from the cursor's own, and a missing first row is an error. The text of a cursor has a checksum.

**Lost commits.** The first version trusted the record number. After `confirm-disk --accept-data-loss` a shard uses the numbers of its lost records again, so a cursor that had read them skipped as many new ones.

| Identity of the history | Verdict |
|---|---|
| The Raft term of each record | A disk that is rolled back also forgets its term, so a term can repeat |
| A new feed id after each accepted loss | Misses a false confirmation, and expires cursors although most such confirmations lose nothing |
| A list of leaders' nonces and their last indexes | Grows with each failover of a 30-day retention |
| **A chained CRC-32C** | Chosen. Each record has the checksum of the previous one, and a cursor that of its last one. It costs 4 bytes per record, checkpoint and shard of a cursor, and no lookup |

The chain starts from the version of the feed's creation, so it also separates feeds that got the same log index. A lost watermark leaves no trace in the chain, so the client refuses a change at or below the one that it has.
A cursor that has read nothing that was lost continues with the shard's new history. A restored cluster has another id, which refuses the old cursors.

## The start of a cursor

A cursor drops the changes through the highest first version of all shards. A shard whose time was behind [committed below that version later](bugs/feed-omitted-commits-after-creation.md). The options were compared by reasoning.

| Option | Verdict |
|---|---|
| Start at a position in each shard's log, and drop nothing | Needs no clock. But shards drop old records at different checkpoints, up to an eighth of the retention apart. So without any fault, a new cursor would deliver parts of transactions below its watermark |
| Raise each shard's read version to the start at once | A caller can pass any version, and would move all commits up to 10 s ahead of the cluster time |
| **Opening a cursor is a read at its start version, which a shard refuses until its own time or log has passed it** | Chosen. `createFeed` ends by opening one. A wrong time then delays or fails the call, and no later write is below the start |

If the times differ while the retention drops records, a new cursor at the oldest change can start up to that difference after the oldest record of the slower shard. Its start version says so, and existing cursors read those records.

From format 7 on, records outlast the retention by an eighth, at most 10 minutes, and the oldest cursor starts at the retention. It used to start at the next record to be dropped.

## Cost

Two clusters of three nodes ran `bench reservation` at once on the same cores, so that both had the same noise of a busy machine. One also ran a continuous backup, with a feed retention of 20 s, so that records were deleted as fast as they were written.
The figures are server CPU in µs per request, without and with the backup, in three windows of 40 s of one run.

| Records | Cores, shards, rate of each cluster | Windows | Added |
|---|---|---|---|
| One per log entry | 8, 3, 5,000/s | 416 and 470, 354 and 419, 388 and 471 | 67 µs, 17% |
| **Open until 64 KiB, a watermark or a read** | The same | 413 and 455, 387 and 431, 394 and 426 | 39 µs, 10% |
| The same | 16, 6, 8,000/s | 235 and 294, 245 and 268, 225 and 265 | 41 µs, 17% |

The open record is a part of the header, which is encoded only when the write buffer is. A read that can reach it first logs its end, so a consumer still gets each change at once, and a fast one gets small records again.
The gain came from the event loops (15 to 7 µs), the writer threads (4 to -3) and compactions (28 to 21). The guess that blob files would remove the cost of compactions was mostly wrong.
What remains is mainly the second copy of each value: 12 µs of flushes and 14 µs of compactions in the last row. Where a request takes under 200 µs, that exceeds 20%.

At 32,000 requests a second, `39f68173` ran alternately without and with a continuous backup, on an otherwise idle 32-core virtual machine: 3 nodes on 16 cores, 15 shards, 4 million keys, 22 s after a warm-up of 12 s.
The backup wrote to the nodes' disk. Its snapshot was complete before the load, and no record was old enough to be deleted.

| Pair | Server CPU, µs | Commit p99, ms | End-to-end p99, ms | Wait for the host's CPUs, s |
|---|---|---|---|---|
| 1 | 181 and 261: 44% | 15 and **81** | 34 and **245** | 2 and 4 |
| 2 | 162 and 213: 32% | 14 and **61** | 33 and **122** | 3 and 52 |
| 3 | 177 and 194: 10% | 15 and 16 | 34 and 39 | 15 and 17 |

The lag was at most 2.6 s. So the aim of 20% within the limits held in one run of three. The host may explain the second miss; the first was not traced.

Two attempts gave no result. Switching the backup on and off in one cluster left compactions of the deleted feed in the next window, and overloaded the clients. At 12,000/s both clusters were saturated.

Without a feed or a TTL, their code had 82 of 29,081 samples of a profile, or 0.3%.

## Retention

The header maps elapsed time to record numbers by checkpoints, which are thinned so that a gap is at most an eighth of its age: under 150 for 6 hours in `FeedHistoryTest`. Expiry therefore reads nothing.
Each command deletes at most 512 records more than twice the new ones, because a checkpoint of a day's retention frees hours at once, and all leaders of a loop log together.

Under low disk space, feeds shrink to the version retention, as pins do. Shrinking step by step was rejected: space returns only after compactions, so the steps would run to the end anyway.

## What the consumer gets

| Option | Verdict |
|---|---|
| Batches sorted by version, released at the watermark | One undecided vote stalls the watermark while the shard's other changes continue, so the client's buffer has no bound |
| **Changes at once, and the watermark apart** | Chosen. A consumer that needs whole transactions keeps the rest where it has space |

## Tests

In the simulator, random sessions take turns as the consumer, with divided cursors and small pages. Its copy is checked against the history at each watermark and just before each change, which exposes a missing
intermediate version, and against a snapshot. 290 seeds passed at the first attempt, with 105,000 changes, 10,900 snapshots, 157 expired cursors, 1,458 repairs and 873 reports of a completed move.

| Mutation | Failed seeds, of 12 |
|---|---:|
| The watermark ignores undecided votes and unsettled adds | 5 |
| The leader does not raise the shard's read version | 1 |
| A page omits every 50th record | 7 |

`FeedProbe` creates up to 31 further feeds in such a seed, and writes to each at once. With one fix reverted:

| Reverted fix | Failed seeds |
|---|---:|
| The start of a cursor | 3 of 60 with errors of the cluster time, and 0 of 100 without |
| A shortage of one disk | 3 of those 160 |
| The wait before a page | 0 of 200; then 8 of 400, once the time queries of half of the nodes were delayed |

`verify` makes the same comparison with snapshots. It ran only for the length of `VerificationRunTest`.

## Left open

- A cursor does not notice the loss of commits that are only in its consumer's snapshot. It skips no change then, but the copy keeps those rows.
- A pin also delays the space of expired records, because garbage is collected in log order.
- A cursor names hash ranges, but a split would have to end the parent's records and name its children.
