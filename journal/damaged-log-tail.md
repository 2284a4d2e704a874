# A damaged log tail looked like a torn write

**Found by** an independent tester, on real processes. With node 3 down, a commit reached nodes 1 and 2, which were stopped with SIGTERM. The last
sector of node 1's log was overwritten. Nodes 1 and 3 started, `status` named `node confirm-disk` for both and mentioned no damage, and after the
confirmations the commit was gone, also from node 2.

**Cause.** Recovery took everything after the last valid batch for a torn write. Nothing outside that batch said that it had been synced.

**Fix.** The file `end` beside the segments holds the sequence number of the last synced batch. It is overwritten after each sync, before any
acknowledgement, but synced only when the log opens and closes. So it is exact after a stop or a crash of the process, and a lower bound after a power
loss. A log that ends before it has lost entries: its replicas catch up before they vote, and cannot be confirmed.

After a power loss, the last batch may be newer than the record, and then its damage cannot be told from a torn write: the two leave the same bytes.
Syncing the record too would put a second sync in series on each commit. So after any stop without a final record, `status` and `confirm-disk` say that
the tail was discarded, until the replicas are admitted again. They say so even if no invalid bytes were seen, because a recycled segment has stale
bytes there anyway, and a lost sector may read as zeros.

**Rejected.** An end mark after the last batch, in the segment: the same damage takes both.

**Tests.** `LogDamageTest.reportsDamagedLastBatchAfterStopAndAfterKill`, `reportsLastBatchThatIsDamagedAfterARecovery` and
`remembersUnverifiedTailAcrossCleanStops`; `DiskFaultTest.ignoresConfirmationAfterUnwitnessedDamageOfLastBatch`; the texts in `DiskFaultProcessTest`.

**Cost.** One write of 21 bytes to the page cache per batch. With 1 or 2 replicas, a node now stops at such damage, as at any other lost entry.

## A confirmation in good faith still lost a commit

**Problem.** The warning above appeared after every kill and every power loss, so it told the operator nothing. On three processes of `678d0f45`: with
node 3 down, a commit reached nodes 1 and 2; both were killed; `end` of node 1 got its earlier content, as after a power loss; the last sectors of
its log were zeroed. Both confirmations succeeded, `get` returned the old value, and `status` was healthy after node 2 had returned. Without the damage,
the commit survived.

**What is possible.** With one sync, the sectors of a write persist in any order. A write that lost one sector to the power loss, and a synced write
that lost the same sector later, leave the same bytes, whatever else the write contains. So no format with one sync classifies every tail. It can only
make most tails provably harmless, and call the rest *suspect*. A suspect replica must not be *lost*: a power loss can tear the writes of all nodes, and
the quorum of all voters has to recover from that without an operator. Only the confirmation can refuse it.

**Options.** Each figure is the median of 3,000 calls of `pwrite` and `fdatasync` on a preallocated file (ext4 on a virtual disk, a C program, the variants
alternating every 50 calls, on a busy machine). The table has the increase over the released design, in three runs each with batches of 4 and 32 KiB. That design
took 164 to 236 µs, and 66 to 87 µs of the thread's CPU time.

| Option | Latency | CPU | Suspect after a power loss during a write |
|---|---|---|---|
| Sync `end` after the batch | +162 to +232 µs | +59 to +81 µs | Never |
| A marker with the sequence number, in one of two sectors far from the batch | +24 to +37 µs | +12 to +18 µs | If the marker persists, and the batch does not |
| **A terminator in the sector after the batch, in the same write** | -1 to +9 µs | -2 to +4 µs | If the first sector persists, and another does not |
| Suspect each log after each power loss | 0 | 0 | Always, also if idle |

The marker was the first proposal, and its argument holds. But it is a second system call and a second request to the device. The terminator inverts the
proof: the marker shows that a batch *may exist*, and must survive its damage; the terminator shows that *none exists*, and damage may destroy it. That
also corrects the rejection of an end mark above, which had only considered the first kind of proof. Both write 4 KiB more per sync.

**`end` stays.** The plan was to delete it. A missing terminator is only a suspicion, and a node with fewer than three replicas must start despite one.
Only `end` proves the loss after a kill or a stop, and confines it to the groups of its summary. It costs 0 to 3 µs of CPU per sync in the same runs.

**Details that the tests forced or confirmed.**
- An empty segment has a terminator too, because the next batch may be its first. Recovery frees such segments, and with them the evidence, so it first removes the terminator of the last batch.
- The suspicion is stored for each replica in the first new batch, and ends with its admission.
- `--accept-data-loss` exists because a member may never return, and most suspect tails are torn writes. A kill during a write of several pages can tear it too.

**The rest of this kind.** Three more signs of a loss were ignored by a confirmation, and now make a replica suspect: a state that is ahead of its log; a
peer's report that the log of *another* loop of the node is old; and a missing manifest, without which a missing last segment goes unnoticed. After a power
loss, the summary in a stale `end` also cleared the groups of later destroyed batches; those lack a terminator now.

**Reporting a false confirmation.** The returning member's discarded entries prove nothing, since each former leader has uncommitted ones. Its witnessed
position does: the confirmed node stores the position that was confirmed until each peer has answered, and `status` reports a peer that remembers a later one.
A rollback by only the last batch can go unreported, because a peer stores a position with its own next batch.

**Tests.** `LogTailTest`; the tests of confirmations in `DiskFaultTest` and `DiskFaultProcessTest`; the simulator's fault `ERASED_LOG_TAIL`, whose operator confirms a
corrupt disk in good faith.

With the suspicion disabled, 17 of the scripted cases fail, but only 1 of 1,000 random seeds, and 3 report a false confirmation. A first version of the fault,
which erased one write and left `end` to chance, failed none of 600.

## Runs of destroyed batches

A summary used to describe one batch, and at most 96 groups. So the loss of two adjacent batches, as in one physical sector, cost every group of the log. Options, compared by reasoning:

| Option | Verdict |
|---|---|
| Repeat the last few summaries | Any count has a longer run |
| Log the position of a few idle groups in each batch | Only one batch may follow the gap |
| A table of fixed size, indexed by a hash of the group id | Collisions lose groups that the old summary kept |
| **Each group with the age of its last batch, back to the last batch that concerns all groups** | Chosen. It is exact for any run, and takes 2 to 5 bytes per group |

A segment's checkpoint concerns all groups, so a summary never spans segments. With over 90 groups on a loop, `end` can exceed a sector, and a power loss can tear it. Recovery then relies on the terminators, as after any damage to that file.
