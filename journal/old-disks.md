# Old, corrupt and full disks

The vote floor from reports, path 3 and file identities were later replaced; see [disk-identity.md](disk-identity.md).

## Problem

Raft assumes that a synced write is never lost. A restored backup, a volume rollback or a damaged last batch breaks that: the
member forgets an acknowledgement, and elects a leader that lacks a commit. Only a wiped node used recovery mode, and any
corruption or I/O error ended the process.

## Options for detection

| Option | Result |
|---|---|
| Always catch up from a leader before voting | Safe, but nobody is leader after a power loss of all nodes |
| Witnessed positions alone (the initial design notes) | Two gaps, below |
| The witness syncs a position before it counts the acknowledgement | Closes one gap, with a second sync in series on each commit. Not built |
| Witnessed positions, plus a vote floor from the members' logs | Chosen |

**The gaps.** A leader sends an entry before its own sync, and then counts its own disk and replies to the client. No frame has
carried a position that covers the entry, so an immediate rollback of the leader is invisible. Also, a witness logs a position with
its next batch, so after a power loss of all nodes it has forgotten exactly the victim's last acknowledgements.

**The floor.** Each commit is in the log of another member, and each vote is in the term of its candidate. A replica that has heard
from all others therefore forfeits its vote up to their highest term, and votes for no log behind theirs. This closes both gaps on
path 2 with no sync. It is needed in practice: without it, the scripted power loss of all nodes with one old disk fails (table
below). Positions remain the only evidence on path 3. Details that came from reasoning, not from failures:

- A floor can be unreachable, because its holder loses an uncommitted tail or is old itself. So queries continue, the floor only
  falls, and a member that cannot lead reports an empty log. The last rule leaves a gap that `docs/disk-faults.md` lists.
- Reports count only if they were requested after the last restart of every peer. Otherwise a leader could commit with an
  acknowledgement from before the rollback, lose the entry in a crash, and report after the real holder did.

**Crashes during the check.** Freezing the loop's position until the check ends does not work: replicas finish at different times,
and the finished ones must send live positions, which would look like evidence of an old disk after the next restart. The startup
position is therefore logged per peer, and a peer gets no Raft message until its answer has been evaluated and logged.

**The metadata group does not remember positions.** It would add a witness on path 3 only, with positions that are seconds old unless
each batch caused a metadata commit. The reachable member of the shard already knows them to one tick, and the metadata group needs
the same check for its own disks.

**File identity.** The change time of a segment moves with each write, and the JDK reports the modification time where a file system
has no birth time. So an empty file that is never written supplies the change time, and the segment supplies its inode.

## Corruption and full disks

The whole node is rebuilt, not one loop: that reuses the path of an empty disk, at the price of more copying. It keeps `node.meta`,
because three nodes that all start empty would form a new, empty cluster. Refusing writes at a free-space threshold, which would
keep reads available on full disks, is not built: decisions, expiry and compaction also write, so the reserve needs its own policy.

## Measurements

Seeds 1 to 2,000 passed with the new faults: 876 restores of old copies, 822 corruptions, 553 rebuilds and 1,253 disk errors. Path 3
ran in only 19 of them, so scripted tests are what protects it. In the simulator, all shards have a leader within 1 s of a power
loss of all nodes, also with one empty, old or corrupt disk. The cost of the position on each Raft frame was not benchmarked.

| Temporary patch | Failures among the first 23 cases of `DiskFaultTest` |
|---|---|
| Vote with an old disk: no recovery mode after a restart | 14 |
| Ignore witnessed positions | 5 |
| Do not log witnessed positions | 1 |
| Forget the startup position in a crash during the check | 1 |
| Forget the verdict, after the incarnation was raised | 2 |
| Leave recovery without a commit, so also from a deposed leader | 1 |
| No vote floor | 5 |
| Treat copies as originals | 2 |
| Acknowledge without `fdatasync` | 21 |
| Do not forfeit the vote | 0. The later case `grantsNoVoteInTermThatBeganBeforeRestartCheck` fails |
