# Repair in place

## Problem

A replica whose next entry had been truncated got a snapshot of the whole shard. The install first deleted the replica, and the receiver dropped all
entries until it ended. These figures are from a review of `678d0f45`, with 3.4 GB per node and 10 MB/s of updates:

- A node that was down for 40 s missed 0.6 GB, and received 4.5 GB.
- A pause of 7 s at 70% of a copy made it send 850 MB for a shard of 492 MB.
- All voters retained the log during a copy. Its replay afterwards was not paced, and 81 to 94% of the reservations failed for 4 s.

Five known issues had the same cause: a receiver counted in no quorum, and a copy needed space for the log of its whole duration.

## Design

Applying an entry reads nothing from disk, and a version of a row never changes. So a replica can apply new entries before it has its old rows.

1. The leader lacks the member's next entry, and says so. The member fetches a *snapshot*: only the bounds, the header and the undecided votes.
2. One batch installs it, and marks the replica as *incomplete*. Rows and outcomes stay. From now on the replica stores, acknowledges and applies entries.
3. In each *step*, the replica lists its row versions in the next range. Any complete member answers with the versions that the list lacks, and with
   the deletions of those that are garbage. Each chunk is written in one batch with the cursor.
4. After the last chunk and a flush, the replica is complete.

A move is a repair with empty lists. A second gap installs another snapshot and compares from the start, which again transfers only differences.

## Safety

**What an incomplete replica may do.** It votes, and its acknowledgements count toward commits, because both depend only on its log. It answers no
request, is no source, is never promoted, and never becomes a ready leader. It campaigns only after its log has made it refuse a candidate, and then only
hands that log to a complete voter. A replica with a damaged state is treated alike.

**When entries may be truncated.** The *secured index* is the highest committed index that a majority of the voters has reported beside durably complete
states. The leader computes it from heartbeat responses, and announces it. Every replica keeps all entries after the secured index that it knows. After a restart it knows 0.

**When a voter gets a snapshot.** The offer names an entry that the leader's store lacks, and the receiver checks at the install that it still lacks it, so a delayed offer does nothing.
`CompletenessRules` allows the offer in two cases:

- The voter is known to lack a secured entry. After a conflict, the leader first probes at the secured index, and at the start of each store that it can use.
- No other voter can supply the entry: each has answered that it lacks it, or waits for an earlier one itself. An unreachable voter may store it, so the leader waits. Starting that node ends the wait, even with an empty disk.

Before either, the leader fetches the entry from any member that stores it, and sends it on like its own. It skips that only if it has truncated the entry and a complete majority holds it now,
since a repair then costs less than a replay. Before format 7 it cannot fetch, and so waits until the entry is secured. If its quorum needs that entry, it hands the leadership to a complete voter; without that, 1 of 6,000 Raft seeds hung.

A restart forgets the secured index, but the start of a complete voter's store shows it. There are two exceptions. A recovery may have skipped damage, which `LogGaps` remembers. And the snapshot of a joining voter is secured only among the new voters.

**When a voter is replaced.** The joint membership starts, and ends, only once a majority of the *resulting* voters is complete and holds the previous membership entry. In between, an index is secured only by both majorities.

**Why the loss of a tolerated set of disks loses no shard.** Let X be the highest index that was ever secured, and M a majority of the present voters that holds it beside complete states. A disk is *lost* from
any damage until its replicas are complete again, and not only until they are admitted.

1. An intact member of M stays complete. It lacks no secured entry. A later entry that it lacks is in the logs of a majority, so no voter can supply it only if a majority of the disks is lost.
   Restarts, partitions and changes of the leader do not affect this: progress and completeness are stored with the data.
2. A replacement keeps M. The joint entry follows every index that the old voters alone have secured, and a complete majority of the new voters holds it before the source leaves.
3. A commit above X is in the logs of a majority, and none of them has truncated an entry above X. A snapshot skips only entries that a majority has logged before it.
4. So after the loss of a minority, a complete member of M remains, and the remaining logs lead from its last entry to the last commit. Raft elects a holder of that commit. If it is incomplete, it
   replicates its log to the complete one, which takes over and is the source for the others.

With five replicas, a second snapshot can be above X, and only the member with the earlier snapshot may be able to fill the complete one. The leader fetches those entries from it. Before format 7, an incomplete leader that cannot reach any complete
voter's log steps down instead.

**Space has no part in this argument.** Step 3 needs only that the entries stay, so a member counts in commits exactly if it counts in elections. Any majority that can elect a leader can thus commit
an admission, a move, a deletion and the end of a pin or feed. While the secured index stalls, the logs grow. So while the quorum needs an incomplete member, and that or the leader is short of space, the leader refuses
each prepare that adds a value. What it accepts before it notices is bounded by two election timeouts, and by the 256 KiB that it keeps for a lagging follower. Deletions and maintenance still grow the log, and a disk that they fill stops only its node.

**Why the rows are right.** Let the receiver list at index L, the source answer at S, and the receiver write at W. The step waits so that L ≤ S ≤ W, and no
apply is paused. The receiver collects no garbage between L and W.

- A listed version that the source does not require is garbage at S, and so at W.
- A version that the receiver still lacks at W is from before its snapshot, so no later batch writes it. Any later tombstone is still there.
- An added version queues the deletion of its predecessor, like an applied one. Those records are out of log order. So up to the end of the repair, the collector
  deletes a tombstone together with all older rows of its key.
- The install drops the deleted ranges, and added rows split new ones. The key filter is built after the repair.

The key of an outcome entry has the index of its batch, so the source sends the entries above the receiver's old position. The receiver drops the records that it has.
That trusts its old outcomes, which is wrong after a confirmation that accepted the loss of commits that it had applied. Such a node must return empty.

## Options

| Option | Result |
|---|---|
| Install beside the old state | Twice the space, and a generation in each row key. Not built |
| Digests per range | Hashed writes modify every range. Not built |
| Send the rows above a version | Log order is not version order, and tombstones expire. Wrong |
| The leader logs each range, and the receiver pauses its apply there | The design review's proposal. It needs a new command, and buffers the entries of each pause. Not built |
| The source lists, and the receiver fetches | An empty receiver would get each key three times, and a returning one all keys. Not built |
| **The receiver lists, and both only wait for each other's index** | Chosen. A list takes about the size of the keys, and reads large values only above the gc version |
| An incomplete replica counts in no commit | No secured index, but a second failure stops the shard for the whole repair. Not built |
| Only incomplete replicas retain, and the leader refuses a second snapshot | A new leader cannot tell whether a dead member is complete. Not built |

The log still serves a short absence: all voters retain it for 30 s while space allows. With only the leader retaining it, a member that paused across two changes of the leader needed a repair. A longer replay would apply every superseded write.

### Keeping a majority complete

The first argument assumed fixed members and readable logs, and [both](bugs/move-left-one-complete-replica.md) [assumptions](bugs/bad-sector-left-one-complete-replica.md) lost a shard.

| Option | Result |
|---|---|
| Only refuse the offer of an unsecured entry | Safe, and what format 6 does. But the returning member counts in no quorum for the whole repair |
| Hand the leadership to the member that stores the entry | No new message, but an incomplete leader serves nothing during the catch-up. Not built |
| The lagging member fetches by itself | It would repeat the leader's probing and pacing. Not built |
| **The leader fetches** | Chosen. The entries cross two links, 256 KiB per round trip |
| Never trust the start of the store | A confirmed leader beside a lost member could not send a snapshot to a member that was long absent |
| Keep the damaged segment until its entries are secured | No new field, but a shard without a quorum would keep the loop's whole log. Not built |
| Start no move beside a repair | It would delay the rebuild of a lost member, which restores the complete majority |
| Judge a replacement by heartbeat responses alone | Built first. Each step of a move waited for a heartbeat, which broke a scripted race. An acknowledgement is as good once the member has passed the last offer |

The cost: a drain of the last complete replica waits until the absent member returns or the repair ends, and a rebuild of that shard waits behind the drain. With five replicas, of which two are lost and two incomplete, a rebuild waits for one repair.

`status` counts the tolerated failures among the old voters. By reading, that is too high only while the target has failed in the joint membership, which the leader then leaves in its next tick, or after its transfer. The source stops being
healthy at that point. A joint membership lasts longer only if the staying voters lack a complete majority, and the count is then 0. It is unchanged.

`RecoveryChecker` checks step 4 after each task of a simulated node. The existing faults rarely overlap a repair with an outage, so `RepairFaults` stages that. With both rules removed, 18 of its first 150 seeds failed, after damaged logs, joins
and drains; with them, none. `RepairFaultTest` checks the same on Raft alone. One of its first 2,000 seeds failed: a joining leader took its own snapshot for secured. 12,000 passed after that fix.

Three of the next 1,500 seeds with slow repairs failed: a gap that format 6 forgot, a hang at the vote floor, and a staged full disk that the check of pins did not count. After those fixes, 2,400 new ones passed.

## Measurements

Single runs of three processes on a shared, saturated machine, so only the bytes are meaningful. They include all other traffic of the two senders.

| Case | Damage | Sent | Ratio |
|---|---|---|---|
| A node misses updates of a 1 GB shard, and the log is retained | 393 MB | 433 MB | 1.10 |
| The same after the log was released | 393 MB | 446 MB | 1.14 |
| The receiver of a copy pauses for 7 s at 70%, and restarts | 492 MB | 505 MB | 1.03 |
| A node is down for 4 minutes of updates of 1.5 GB, so the log is released. Some documents are updated twice | 472 MB | 436 MB | 0.92 |
| The receiver of a copy is killed at 25% and 75%, and paused for 7 s at 50% | 1,475 MB | 1,570 MB | 1.06 |

## Pacing

A stream has the configured rate, and a loop sends and receives at most twice that. Each rate falls with the square of the loop's delay above 10 ms, to an eighth,
which an overloaded loop gets at once. The delay is the mean wait for its log or its thread. These constants are chosen, not tuned.

A catch-up from the log files shares the sender's limit, and also follows the receiver's delay from its pings. Only the bytes beyond the rate of new entries count,
and nothing is paced while the quorum needs the member. The first version capped the credit for new entries at one window. Entries that arrived during a pacing delay were then
lost from it, so a follower behind a 60 ms link fell off the log twice.

With both changes, a node was replaced beside 1,000 reservations/s and 10 MB/s of updates, on 5 reserved cores. No reservation failed, and one of the 10 seconds after the first
snapshot had a commit p99 above 50 ms. That is one run, and it does not separate the two changes. An earlier run on cores that other processes oversubscribed failed 24,556 reservations, most of them after the
repairs had started; it had no control without a repair.

## Rebuilding a lost node

Nodes form groups of three, so a lost node's replicas have only two sources. In the simulator, with 12 nodes, 14 lost replicas and 8 s per copy at the rate of one stream, the
minimum is 28 s. The rebuild took 64 s, for two reasons. A removed node counts as down only after the rebuild delay, so the limits of a drain applied. And with gathered leaders,
the only follower sent everything. Without the limit per sender, and with steps that alternate between both survivors, it takes 34 s. The two changes were not measured apart.

With 420 nodes and 2,000 shards, the simulated cluster formed in 7 s. 15 replicas of 30 s each, which stands for 1 GB, were rebuilt on 8 nodes in 115 s, and no further
move followed. The simulator has no cost per byte. On a machine with a load average above 100, the pacing slowed two real copies of 1 GB to 250 s.

## What the tests found

- **Six of the first 300 seeds had missing outcomes.** A repair continued at an engine key of its previous source. The next source had other batches, and so
  had records of that bucket under a lower key. A query now starts at a bucket. The model test has one source, and had passed.
- **Six of 5,000 Raft seeds ended with two incomplete replicas and an empty one.** The test counted a lost disk as healthy once it was admitted, and
  destroyed a second one. An admission used to imply a complete state. With the definition above, 40,000 seeds pass.
- **The retained log starved the repair that would release it.** A receiver with less space than its leader kept counting toward commits until its log had left only three
  quarters of the reserve. Its repair then paused for ever. Each chunk now carries the size of the source, and the receiver reserves what it lacks, at least a quarter.
- A source with a hung disk still answered, so each step waited 2 minutes for it. A receiver now changes the source after 5 s without a chunk, and doubles that limit each time.
- By reading: a leader did not know the term before its first stored entry. A member that ended exactly at an incomplete leader's snapshot could then never be filled.
- By reading: the progress in memory advanced before its batch was written. A full disk or an I/O error stops the node, and a power loss keeps or drops the progress
  with its rows, so those were safe. But the engine reports a write as damage if it fails with `Corruption` or a missing file. The next queued chunk was then written
  behind a gap, which an injected failure confirmed. Such a write now stops the node too.

The election of all voters that admitted a process beside a snapshot receiver is deleted, with its two known issues.

A data directory of `678d0f45` that was killed during an install opened, and its replica was repaired to an equal checksum. That copy ran at 9 MB/s, because other
processes oversubscribed the machine and the pacing saw their delays.

## Left open

- A receiver sends the keys of the whole shard, so a shard of small rows costs a fraction of its size in the other direction, and a scan on both sides. That was not measured.

## On machines of one core

Question for a cluster of 9 servers: do one core, 4 GiB and 24 GB of disk hold 14 replicas of 1 GB, and how far does the pacing slow a rebuild there? One machine cannot
show that, because it has neither the disk space nor separate page caches and links.

One run answered only the first part. Three clients of one core loaded 41.7 GB in 527 s. Each server then used 14.4 to 14.8 GB of disk and at most 1,428 MiB of memory, and had
spent 221 to 305 s of CPU. Some shards had passed 170 terms, so leaders move often on saturated machines; [later runs](two-terabytes.md) traced that, and measured a rebuild.
