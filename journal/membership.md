# Membership: moving replicas online

## Problem

The cluster map was fixed at formation. A dead machine left its shards one failure from an outage for good, and a cluster could not
grow. Moves must survive any crash, must not weaken a shard, and must keep the restart check sound, while the data path stays
independent of the metadata shard.

## Who drives a move

| Option | Result |
|---|---|
| The metadata leader sends each step to the shard | Needs durable step state and retries for two changing leaders. Not built |
| **The map states source and target; the shard's leader derives the next step from its committed membership** | Chosen. No state beyond the two, and a move continues while the metadata shard is down |

Stale maps are the hazard. Each shard has a generation, which the leader copies into its Raft membership. A cancelled move first commits
its own generation, or a leader with the older map would promote a target that has deleted its replica. A deposed leader must also compare
generations before it reports success: after C to D and then D to C, its old membership already "has the target".

## Four voters or joint consensus

The Raft core changed one voter at a time. A replacement then passes through four voters, with source and target usually in one zone,
and the loss of that zone stops the shard. A joint membership of one swap has a cheap quorum rule: subtract one from the count if either
swapped voter is in it, and compare with a majority of the original size. It always rolls forward.

A learner is promoted once it has acknowledged an entry that was appended after it left recovery mode. That shows both that it has caught
up and, because its log is written in order, that it will not restart as an empty replica.

## The restart check

Path 2 asked "all other members", but an old disk has an old membership. It now needs the members of the latest reported log and of the
node's map, and ignores answers from a later generation. This came from reasoning: witnessed positions catch the same cases unless the
witnesses have forgotten them too.

**Found by the simulator, in the third seed.** The leader was wiped while its learner held the longest log. A restarted voter took that log
as its vote floor, which no voter could reach, and the shard never elected a leader again. A learner now reports an empty log: each commit
has another voter as a holder.

**Found by seed 11,066, after about 11,000 had passed.** A target was killed just after its promotion, while another voter was lost. Its
log showed a finished recovery, but `node.meta` still listed the shard as lost, so it restarted without a vote, and the joint membership had no
quorum. The record now counts only for a new log, and the end of a recovery is logged at once instead of at the next tick.

**Found by seed 152,965.** A wiped node had recovered while one former peer never answered. A move then gave it a new replica, and the
check logged its startup position again, the empty one. After a restart, that peer's answer marked all replicas as old, also the current
ones, and with two other damaged nodes the shards never had a leader again. The position is now logged only while a replica awaits reports.
A second reading found that safe: each other replica is either checked or logged as old, and neither verdict needs that position.

**Seed 105,793 was an error of the simulator.** An old disk made a member stop as a removed node, and the simulated operator restarted such
a machine only after all clients had committed. With the restart quorum `all`, a dead member and a restart stop a shard by design. The
operator now acts as soon as the faults end. A second reading confirmed the cause from the trace, but found the replacement less strict: the
operator also acted early with the quorum `majority`, where the clients must commit without it. It now does so only with `all`.

Not waiting for a learner would also have passed that seed, but is unsafe. A leader can send the joint membership only to the learner and then
lose it with its disk, together with its later vote for that learner. No other voter need have seen that term, so the restored member could
vote in it again. The learner may also be the only other holder of a commit while a voter installs a snapshot. This is reasoning, not a test.

Two more rules came from reasoning. The log lists the replicas that it holds, so that an old `node.meta` cannot revive a deleted replica
as an empty voter. And the high bits of an incarnation hold the map's epoch, so that a former peer's memory of a replaced disk is not
taken for evidence of a rollback.

## Catching up from the log files

**Found by seed 25,184,** the only failure among seeds 20,001 to 26,000 at commit `de56a34`. The leader read one append from its log
files, sent it, and only then read the next. Appends of 86 bytes and reads of 2.6 ms gave a learner less than the 500 entries/s of the
load, so its move never ended. Production appends have 256 KiB, which has the same limit at a higher rate.

| Option | Result |
|---|---|
| Several reads in flight | The start of a read depends on the size of the previous one, which only the store knows. Not built |
| Read up to 1 MiB into a buffer that the appends drain | 25 entries behind; the seed passes. Holds memory for each lagging member, also a dead one |
| **Double the read while all of it can be sent, up to the free window** | Chosen. 25 entries behind; the seed passes. An unsent rest is read again |

For these figures, a follower of the Raft simulator stalled for 500 ms under 1,000 entries/s, with reads of 5 ms and 3 entries per append.
Its lag was taken another 500 ms later, and was 603 entries with one append per read. The gain on real disks was not measured.
`ReplicationTest.catchesUpFromStoreWhileProposalsContinue` covers the case.

## Snapshots behind a busy writer

**Found by seed 41,037.** The targets' state writers were saturated, and each snapshot chunk waited for the whole queue: up to 130 ms for a
window of one chunk, with a disk latency of 5 ms. Two transfers of 20 s in a row, and the catch-up, missed the limit of 60 s.

| Option | Result |
|---|---|
| Larger batches while the queue is long | The default queue holds at most 6 full batches, so it would help only the simulator. Not built |
| Chunks always go first | A fast sender would starve the other replicas. Not built |
| **The queued chunks run after each ordinary task** | Chosen. They stay behind the deletion that starts their install. The gain on real disks was not measured |

A second reading found no fault in this order: a chunk moves only forward, and never before its own deletion.

## Detecting dead nodes and spreading the map

| Option | Result |
|---|---|
| All nodes send heartbeats to the metadata leader | Its traffic grows with the cluster. Not built |
| **Shard leaders report a silent peer; a node reports its own return** | Chosen. No traffic in a healthy cluster. A dead node without replicas is noticed only as a target |
| Epochs in the peers' pings | The peer graph is a set of separate triples, and an empty node has no peer. Not built |
| **Gossip along a de Bruijn graph, plus one random exchange every 5 s** | Chosen. Three exchanges per node and epoch reach everybody |

**Found by seeds 30,232, 38,570 and 148,015.** Silence was sampled every 250 ms. An empty target was declared down, lost its moves and
its connections, reported back, and was being connected again at the next sample. It so looked silent forever, through more than 900
epochs. An answer at any tick now resets the count. A second reading found no fault; a node that answers once per rebuild delay stays up.

A removal first moves the replicas and only then drops the node. Fencing at once would let two commands on two briefly unreachable
nodes destroy a shard's majority.

## An empty machine at the address of a removed node

A joining node took its id from the first contact's map. If that contact had not learned of the removal yet, the node stored the old id, and
then stopped with exit code 8, also at each later start.

| Option | Result |
|---|---|
| Always wait for the metadata shard | Its restart checks can need an answer from this very node. Not built |
| Keep the id provisional, and register again after a removal | Complete, but a running node would have to discard its files. Not built |
| **Ask the metadata shard, and use the latest known map after 5 s** | Chosen. The old id is taken only if that shard is unreachable and the map is outdated too |

`MembershipTest.givesNewIdToEmptyMachineWhoseContactsStillListRemovedNode` fails without it.

## The planner

The first planner picked each move greedily among those that the concurrency limits allowed. When the best shard was busy it took the
second best, and so scattered the replicas. The second one plans all steps without limits, one target node at a time, and starts those
that fit. Figures from the planner alone, with 3 zones, 3 replicas, one loop, and moves that end in random order:

| Change | Greedy: moves | Peers, mean / max | Goal first: moves | Peers, mean / max |
|---|---|---|---|---|
| 3 to 6 nodes, 12 shards | 15, leaving 5 to 7 replicas per node | 4.0 / 4 | 18, leaving 6 | 2.0 / 2 |
| 3 to 30 nodes, 100 shards | 264 | 10.8 / 14 | 308 | 4.3 / 9 |
| 30 to 60 nodes, 300 shards | 528 | 12.3 / 20 | 465 | 2.8 / 8 |
| 90 to 91 nodes, 300 shards | 13 | 2.2 / 8 | 8 | 2.2 / 8 |
| 999 to 1,029 nodes, 3,333 shards | 399 | 3.0 / 15 | 241 | 2.1 / 9 |
| 90 nodes; 90 times one dies and a new one joins | 2,100 | 5.4 / 13 | 1,800 | 2.0 / 2 |

Preferring overloaded sources accounts for part of that: without it, 30 to 60 nodes took 541 moves and left 5.4 peers, because new nodes
took replicas from each other. The price is time. One plan for 1,029 nodes took about 190 ms instead of 60 ms, so the planner runs on
a background thread. Swapping leaders only between two nodes left 1 to 3 per node after 3 to 6 nodes; a search along chains leaves 2.

## What the tests detect

Each row is a temporary patch, run against the 37 cases of `MembershipTest` and seeds 1 to 300. The seeds did not yet aim faults at
membership entries.

| Patch | Failed cases | Failed seeds |
|---|---|---|
| A plain majority of four voters | 1 | 0 |
| A learner's log sets the vote floor | 1 | 0 |
| Report a cancellation without committing it | 0 | 3 |
| The source deletes its replica when the move starts | 5 | 65 |
| Promote the learner at once | 1 | 34 |
| A new replica starts outside recovery mode | 0. A case was added for this rule | 0 |
| The restart check ignores later generations and reported memberships | 0. Two cases were added | 0 |

[rule-removal.md](rule-removal.md#changed-memberships) has the cases for the last rule. With the final planner, seeds 3,001 to 9,000 passed, with 33,272 finished joint
memberships, 1,783 cancellations, 1,130 lost machines and 848 removed nodes that returned on an old disk. With faults aimed at membership
entries, seeds 1 to 2,000 passed, with 3,734 such faults.

## Cost

**Without moves.** Server CPU per commit for `bench reservation --nodes 3 --shards 12 --keys 400000 --skew 0 --rate 5000 --seconds 10`, in
alternating runs on a shared 32-core machine: 955, 934 and 939 µs before commit `0d347ce`, and 936, 960 and 995 µs with it. The medians
differ by 2%, which is within the noise. Gossip adds about one packet per second to an idle node, at 30 and at 1,000 simulated nodes.

**During moves.** Three nodes join three others under 2,000 reservations/s, for 30 s. Each node has 3 cores, all share one disk, and 18
replicas of about 140 MiB move. Without a limit, a snapshot is bounded only by its window of 512 KiB (commit `3bbce94`). The machine was a
virtual one whose host was busy in four of the six runs; "steal" is the time that its 32 CPUs waited for the host.

| Snapshot rate | Steal | All moves | Commit p99 | End-to-end p99 | Commit p99, worst 10 s | Failures |
|---|---|---|---|---|---|---|
| Unlimited | 0 s | 9 s | 12 ms | 23 ms | 17 ms | 0 |
| 32 MiB/s | 1 s | 29 s | 9 ms | 17 ms | 10 ms | 0 |
| Unlimited | 98 s | 12 s | 32 ms | 68 ms | 43 ms | 0 |
| 32 MiB/s | 117 s | 26 s | 38 ms | 75 ms | 47 ms | 0 |
| 32 MiB/s | 193 s | 33 s | 97 ms | 356 ms | 205 ms | 0 |
| Unlimited | 369 s | 30 s | 122 ms | 1,024 ms | 144 ms | 2.5% |

Only the first two runs compare the rates. Both keep the limits, and the limited one lowers the worst 10 s from 17 to 10 ms for three
times the duration. The limit is the default, because two unlimited snapshots could fill a real link of 100 to 160 MB/s, which loopback does
not show. Replicas of several gigabytes, and separate machines, were not measured.

## Node reports

The planner knew neither sizes nor free space. It started a copy, learned of its refusal, and kept four volatile collections to limit the damage. A probe cancelled the moves of shards
without a leader, and guessed from other replies whether its own links were at fault. Three known issues followed from those guesses.

Each node now reports its spare space, whether it refuses replicas, and the sizes of the shards that it leads. It does so every 2 s during a move or a refusal.
Otherwise it reports a change of its space by a quarter, and at an interval that gives the metadata leader one report per second.
A fixed interval failed the test that bounds the traffic of the busiest idle node. The probe and the memory of refusals are deleted.

| Option | Result |
|---|---|
| Cancel a move whose shard is not reported | A broken link of the metadata leader would discard a healthy copy, as before |
| **Such a move only releases its slots** | Chosen. A wrong guess starts a few more moves, which the pacing of their sources bounds |
| A silent node is no target | Nobody would report an empty dead node as down, and each restart would change the goal. Not built |
| Check each shard's own size | The goal would keep a target that does not fit. Keys are hashed, so the largest shard stands for all |

A move whose leader lives but does not reach the target held its slots too. Now the target reports a replica whose commit index has stood for 30 s. Such a move
blocks only further ones from the same sender to the same target. If it blocked none, all shards of that sender would start to move behind the broken link.

## Left out

- The planner balances neither sizes nor load.
- Small rows of a deleted replica leave the disk only with later compactions, so a drained node without writes keeps them.
- Nothing can prevent a second cluster if all initial nodes start empty with `--initial-nodes` after later nodes have taken over: none
  of them knows another address. The clusters have different ids and refuse each other. Waiting for the gossip of a later node would
  delay each first start by many seconds and still be a race, so an initial node only logs a warning once the map lists a later one.
- Nothing slows the leader for a member that catches up. If the shard writes faster than that member's link or disk, a move waits,
  safely, until the load falls.
