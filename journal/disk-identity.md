# A member is a disk and a process

## Problem

Release 0.1 identified a member by its node id. Three reproductions with real nodes showed the cost. A replaced machine that resumed formed a quorum
with one peer, and its replacement with the other. An empty disk raised the position that peers remember, which made the intact volume look old. And the
restart quorum `majority` let a rolled-back disk and a lagging one elect a leader.

## Options

None of the rejected ones was built.

| Option | Result |
|---|---|
| A disk id in the membership, and nothing else | A clone has the same id |
| Each peer drops the frames of lower incarnations | With 5 replicas, a leader that never met the new process still counts the old one. Two clones have equal incarnations. An empty disk fences the intact one before any majority agrees |
| An admission entry per start, beside the old path 2 (reports, a forfeited vote) | Path 2 would need a durable fence of its own, and agreement of all peers on which processes they heard |
| An admission entry per start, and unanimity as a second kind of Raft quorum | Chosen. Terms are the fence, and the election compares the logs. Report rounds, forfeited votes and file fingerprints were deleted |

## The argument

A member is *faulty* from a loss of data, or the start of a second process, until one of its processes is admitted and remains the only one that is.
At most a minority is faulty at a time.

1. **An admission only shrinks quorums until it commits.** The old process stops counting for a replica as soon as that replica's log has the entry.
   The new one counts only once it knows the entry to be committed, and holds it durably. So admissions need not wait for each other or for a move.
2. **The old process is fenced.** A majority without it holds the entry. A candidate with the entry ignores it, and one without is refused by that majority.
3. **Unanimity intersects everything.** Each earlier majority has a member that is not faulty, whose one process remembers its vote or entry.
4. **The first entry after a unanimous election** admits the voters. It commits once a majority holds it, and each other voter holds it or has
   durably promised to vote for no log that ends before this term. Without the promise, a lagging voter and a cloned original elect a second leader.
5. **A confirmation** says that this process continues the incarnations that it has seen named. It counts as those, and as their successor with
   its own token. A later process has another incarnation, so a confirmed process that pauses is fenced like any other.
6. **An uncommitted admission proves nothing against a disk.** A leader may log an empty disk's admission just before it loses its quorum.

Three details came from reasoning about clones. A voter never repeats a vote, since two processes of one candidate could both win the term. A granted vote
echoes the candidate's token, since the other process may receive it. The incarnation differs from the token, since one process can be admitted twice with another in between.

Witnessed positions are no longer needed for safety within the guarantee. They stay because they stop a shard with two old disks, and refuse
most false confirmations. A loop now publishes none before all its replicas are admitted.

## Which waits can be shorter

| Case | Result |
|---|---|
| 5 replicas, one dead, one restart | No wait: three admitted processes admit the fourth |
| A dead learner | No wait: it is in no quorum |
| A dead voter of a joint membership | Waits. It and one rolled-back disk may have committed under the old or the new voters |
| The longest log belongs to a replica without a usable state | No wait: it leads until [another voter holds that log](admission-liveness.md) |
| A voter needs a snapshot | No wait, by the promise of step 4 |
| 3 replicas, one dead, and the leader survives the other's restart | Waits, unless the other has [promised](restart-during-outage.md) not to commit behind its back |
| 5 replicas, all restart, one stays dead | Waits. It and two rolled-back disks are a majority |

## Wrong guesses

- The leader counted its own log although it was not admitted yet, which is possible since two admitted voters may elect it. Raft seed 328 lost a commit to a clone.
- A replica asked for confirmation only after 1 s without a leader. But each pre-vote that it grants returns it to its deposed leader, so it never asked:
  26 of 2,000 seeds hung. It now uses the other members' reports.
- "A replaced process learns of it when it reconnects." The highest node id never connects; `verify` found it running for minutes, and redirecting its sessions.
  Such a process now asks its silent peers, and a router reopens a connection whose endpoint refuses requests while others name it as leader.

## Rule removal

Each rule was removed alone. Seeds are failures among the simulator's seeds 1 to 400, without one seed that failed for an unrelated reason.
Tests are those of `RecoveryModeTest` and `DiskIdentityTest`.

| Removed rule | Seeds | Tests |
|---|---|---|
| Only the named incarnation counts | 1 | 2 |
| A restarted process counts toward no majority | 15 | 11 |
| Unanimity needs every voter | 2 | 6 |
| It needs a majority that is not known to lack data | 6 | 2 |
| An uncommitted admission proves nothing | 5 | 1 |
| No position is sent before the admission | at least 19 | 1 |
| A recovering leader does not count itself | 0 | 1 |
| The vote floor | 0 | 1 |
| No repeated vote | 0 | 1 |
| The candidate's token | 0 | 1 |
| A responsive process keeps its connections | at most 1 | 2 |
| An admission must be durable | not run | 3 |
| A replica without a usable state campaigns | not run | 1 |
| The inquiry of silent peers | not run | 1 |
| The router's reconnect | not run | 1 |

The rule that a move's target ignores candidates from before the move has only a unit test; no scenario reaches it.
- Step 6 was also applied to admitted processes. But a restart forgets the commit index, so a replaced process completed a unanimous quorum with a lagging
  voter and an empty disk, and a commit was lost. The random test had never damaged a disk beside a replaced process; once it did, 40 of 60,000 seeds
  failed. Such a process now counts only under the log's latest admission, and exits on any later one.
- Any response in recovery mode caused an admission, also a delayed one of an ended process: 14 of 30,000 Raft seeds never had a leader again. A process now
  replaces another only once it acknowledges that one's admission and the first entry of the term. A challenge in each heartbeat would prove the same, with a new field.
- A disk was examined once the voters of its own log had answered. If only a longer log had dropped a dead voter, no election succeeded and no
  confirmation was requested. The longest log now decides both.

## Known limits

With two live processes and a partition, different shards can admit different ones, and both exit. That was left as it is: the survivor of a tie-break would have to recover again
after its replacement, which is a further fault of that member, and a random tie-break would let a resumed machine evict its successor. A virtual machine that is restored with its
memory keeps its admission, unless [a peer or its clock shows the restore](memory-restore.md).
