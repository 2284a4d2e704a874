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

A record has the changes of one log entry, up to about 64 KiB. Its key is the feed's id and its number, in one partition that hashes into the shard's range. Every such row has version 1, and its tombstone version 2.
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

The watermark is replicated state, and each record stores the one before it, so a consumer far behind gets watermarks too. A read promises nothing and needs no barrier: a replaced leader returns a prefix of the true sequence.
Only its refusals could be wrong, so they wait for a barrier.

**Start.** A feed stores the shard's max version at its creation, which is at or above each row that it lacks. A cursor starts at the highest of these, and drops the changes through it, so no transaction is partial. A pin
that follows the creation is at or above it. The feed's id is the index of its entry, so a cursor of a deleted feed cannot continue in its successor.

**No gap.** A page has consecutive numbers from the cursor's own, and a missing first row is an error. The text of a cursor has a checksum.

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

`verify` makes the same comparison with snapshots. It ran only for the length of `VerificationRunTest`.

## Left open

- The cost of an active feed was not measured. Without one, a shard has no timer, command or header section, and checks one list per entry and one key prefix per accessed key.
- A pin also delays the space of expired records, because garbage is collected in log order.
- A confirmation that accepts the loss of commits can reuse record numbers. A cursor beyond the end is refused, but not one that the feed has passed again.
- A cursor names hash ranges, but a split would have to end the parent's records and name its children.
