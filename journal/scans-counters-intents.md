# Rules for scans, counters and intents

## Problem

The model behind the initial design covered point keys and counters, but no scans, intents, pins or restarts. Their rules
were written down (now in `docs/protocol.md`) and attacked on paper before the simulator ran them. This entry has the
attacks and the options. `rule-removal.md` shows which check detects the removal of each rule.

## Scans

| Attack | Rule that stops it | Test in `ShardScanTest` |
|---|---|---|
| An insert is acknowledged but undecided here, with a version above the scan's barrier. A point read can return such a row as valid at its own version. A range cannot: another key in it may get a version in between. | The scan runs a second round at the commit version. | `waitsForUndecidedInsertAboveItsBarrier` |
| The range was overwritten at `n`, so `upper < n`. A point read needs no hold then. But another key of the range can still be inserted below `n`. | A range is always held. | `restoresRangeHoldAfterLeaderChange` |
| A key is inserted and deleted again after the scan, so a second scan looks the same. | Validation looks for the lowest version above the scan, tombstones included, and does not compare results. | `boundsScanBelowPhantomOnlyInsideTheRange` |
| A write commits after the validation has searched the store, while it waits. | The validation subscribes to writes before it searches. | `seesInsertThatCommitsWhileValidationWaits` |
| A tombstone in the range was collected, so the page seems valid from an earlier version. | A page is valid from the GC version at the earliest. | Simulator |
| A pin's barrier is below an acknowledged commit whose `lower` came from a session version ahead of the clock. The initial design's "highest of the fresh barriers" misses that commit. | Each shard's answer also covers its undecided votes. | `pinCoversAcknowledgedCommitAndLastsUntilItExpires` |

Options for conflict detection, by reasoning only. Whole partitions are simplest, but an outbox's consumer at the head
would conflict with every producer at the tail. A per-partition history of recent writes needs a bound, and a long
transaction on a busy partition would outlive it and never commit. The choice: 1,024 shared slots of read and write
versions, which cost a point write two array stores and need no eviction; and a search of the store only if the slot was
written after the scan.

## Counters

1. **Delta rows**, as designed: a read sums them, and garbage collection folds them. Every row key needs a unique suffix,
   a read of a counter with 20,000 adds/s sums up to 800,000 rows of the retention window, and the fold is a
   read-modify-write on every replica.
2. **Absolute rows, rewritten** when an add commits below them. Up to one rewrite per undecided add, and a new leader has
   to load that part of the history before it can apply a decision.
3. **Absolute rows, written once they are final.** Chosen. A committed add waits in replicated state until it is below the
   `lower` of every undecided add. Storage does not know that counters exist. Two scenarios that broke earlier drafts
   cannot occur: a reader bounded by a committed add that an undecided one may precede (no such add is in a row), and a
   fold that loses deltas (there is no fold). The cost is one more command per settled version.

With option 3, a latest read can find that an awaited add has committed above its barrier, and is unsettled behind a newer
add. It then runs a second round at that version. Two rounds suffice, because later adds start above it.

**A bug that the paper attack missed.** A point read returns a row above its barrier as valid at that row's own version
(`reads-without-leases.md`), and counters inherited this shortcut. It rests on two writes of a key never sharing a version, which
is false for adds. If the decision's entry was lost, the next leader accepted other adds at or below that version, and the value
that was read never existed. It was found in review, while the simulator was extended; no random seed finds it. The initial design's
second barrier, which looked redundant, is back for counters (`bc394ad`).

## Intents

- **An intent ends at the vote, not at the decision.** The next owner's read barrier then overlaps the previous commit.
- **Wounding is delayed by half a lease.** Two transactions that start within a fraction of a round trip often arrive in
  the opposite order without any deadlock. Taking over at once would abort the younger one every time.
- **Writers must respect an older owner's intent.** If intents only ordered reads, plain and blind writers would keep
  aborting a long transaction.
- **A long lease needs renewals.** A lease as long as the transaction would let a silent client stall the key for that long.
  A slow client that keeps renewing does block the key; that is the price of letting it finish, and it is paid only from
  its third attempt.

## Many ranges in one partition

Holds, intents and running checks were lists of ranges. A prepare with 10,000 writes beside an undecided one with 10,000 scans
of the same partition, both within the limits, stalled the event loop for 1,900 to 3,500 ms (three runs in the shard's test
harness on a busy machine). `RangeIndex` keeps the union of each owner's ranges in a sorted map: 145 ms cold, then 40 and 37 ms.
The cost is still linear in the count of transactions that scan one partition at a time.

## Validation of a scan over many versions

After a write elsewhere in the partition, the validation searched the store for the next version in the range, and stepped over every retained version of
every row. It now visits the newest entry of each key, and seeks once in the history of a key that is newer than the scan.

## A transaction that pops a queue

Each scan requested its limit plus the transaction's deletes from the start of the range, so 500 pops of rows of 1 KB read 129 MB (a figure of the reproduction). A scan now starts
after the rows that an earlier scan of the attempt has returned and that the attempt has overwritten since. That scan still validates the skipped part, so no phantom is missed. The 500 pops now read 0.5 MB.
Sending the deleted keys to the shard would also cover deletes that no scan has returned, but the requests would then grow quadratically.

## Several consumers of one queue

All consumers scanned the same first row, and all but one aborted. A range intent is shared, and an intent on the row comes too late, because the scan is stale once it is granted.
A queue for range intents in the leader would be a second queueing mechanism. Instead, a session remembers a range in which a kind of transaction lost a conflict on a row that it was to write
(`ContendedRanges`). Those attempts first queue for the ordinary intent of the range's first possible key. That costs one round trip, and only after a conflict.

| 500 rows, 10 simulated consumers (`QueueConsumerTest`) | Attempts |
|---|---|
| Before, with and without a read for update | 3,705 and 3,926 |
| After | Under 625 each |

On real nodes of a busy machine, in one run, 1, 10 and 100 consumers committed 103, 140 and 120 times a second, at 1.0 attempts per commit. One partition's head stays serial.

## The escrow of a hot counter

Each add and each decision visited all undecided adds of its counter, so the leader's time grew with the square of their number. The escrow now keeps their sums, and ordered multisets of their `lower` and of what
their bounds allow. `CounterEscrowTest` compares it with all orders of the adds.

Single runs of `bench hot-key --counters` on 8 cores: before, 20,000 adds/s kept the limits, and an offered 60,000/s committed 14,700. After, 40,000/s kept them with a p99 of 19 ms, and an offered 60,000/s committed 36,900, under
a profiler and with a backlog in the client. The runs divided the cores differently, and 40,000/s was not run before.

## Scans whose cost grew with their transaction

Seventeen patterns of the Java API were timed against one node, at an eighth of the key limit and near it. The gateway was not. These seven grew faster than their job. Each figure is one run.

| Client CPU per row or call, µs | Count | Before, at 1/8 | Before | After |
|---|---|---|---|---|
| Pop a queue | 4,800 | 441 | 4,595, and a timeout | 198 |
| Page through own puts | 4,800 | 204 | 1,485 | 102 |
| Pages of one row | 9,600 | 294 | 803 | 193 |
| Scan and write each partition | 4,800 | 152 | 452 | 178 |
| Page through rows of which half are deleted | 4,800 | 32; 387 bytes | 445; 2,855 bytes | 27; 82 bytes |
| Concurrent scans | 9,600 | 29 | 158 | 36 |
| Concurrent reads for update | 9,600 | 30 | 112 | 22 |

Each scan visited all earlier scans, copied all writes in its range, and requested one more row for each delete ahead of it. Now `ScanHistory` indexes the scans, and a scan copies only the puts that can fill its page.
A key records between which scans it was deleted, so a pending scan ignores later writes without a copy. A page that deletes have left incomplete asks again, for four more rows per deleted one.
So a scan behind many unread deletes takes a few round trips instead of one. `ScanModelTest` compares the pages and their validated ranges with a sorted map.

## A fresh page that omitted a writer

A latest page may end before a writer that has been undecided for 1 s. If the transaction had deleted one of that page's rows, the client continued at the page's version, and missed the writer's
acknowledged commit when that was above it. An independent reading of the code found this, and a scripted case of `BlockedReadTest` showed it. The client now repeats such a page with a request that waits for the whole range.
