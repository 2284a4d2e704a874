# A pin filled one disk, and its node never started again

**Found by** an independent tester. 8 MiB of rows were overwritten beside a pin or a feed, and one of three disks had 1,100 MiB. Its node stopped with a full disk.
After the pin's release, the others collected their versions. That node kept 969 MiB of them, and refused connections for ever.

**Cause.** A [minority's shortage](one-disk-expired-feeds.md) ends no pin, so the follower wrote until ENOSPC. It then waited for 48 MiB, which only a running node could free.

| Option | Result |
|---|---|
| Start with the space of the file `reserve` | Not built. The release of the pin follows all missed entries in the log, so the catch-up fills the disk again |
| A follower without space takes snapshots instead of entries | Not built in this form. It needs rules for a leader, and for a follower that the majority needs. While the pin lasts, it would copy all rows again and again |
| The stopped node deletes its state | Built in `b0b212f3` and `b44ce76c`, and reverted. A lost state beside an intact log is an existing case of repair, and the space is free before the start |
| The follower decides alone when to drop entries | Not built. Its view of the peers can differ from the leader's, and a responsive peer may count in no quorum |
| It also reports a [stall](restart-beside-damaged-replica.md) | Not needed: it stores entries when a restart needs them. The report would cost a witness |
| **The leader waives the follower's acknowledgements, and the follower drops appends** | Chosen. Without a waiver, a follower behaves as before |

## Fix

`AppendSuspension` has the rules, from format 7 on.

1. Heartbeat responses already show which voters are below three quarters of their reserve. If the others are a current quorum, such a voter gives up its leadership, and gets an `AppendWaiver` in each tick, which is valid for 1 s.
2. With a waiver, a loop stores 4 MiB more once it is within 32 MiB of the floor of repairs. It then drops appends until three quarters of the reserve are free. An idle node with a full disk thus stays current for long.
3. The end of the pin follows the dropped entries, so a replay cannot reach it. The waiver has the size of the leader's replica. Once that has been an eighth smaller for 25 s, the follower asks for a snapshot, and the existing repair frees the space.
4. Without a waiver, the follower stores entries. After 4 MiB more, it asks for a snapshot too.

**Safety.** A dropped append is a lost message. The follower asks for a snapshot only if its log ends before the secured index, so it is no member of the [complete majority](../repair-in-place.md#safety).
The repair then deletes unrepaired rows after 5 s without space, as it did before, and now also while appends are dropped. Those rows belong to an incomplete replica, which is never a source.

**Tests.** `SmallDiskTest`. Its first case filled the disk before the fix. The random simulations write too little to reach rule 2. A build with thresholds of 1 and 500 bytes, and with a shortage in every seed, passed 200 of 200 seeds, of which 163 dropped appends.

**Real processes.** Three nodes, one with 1,100 MiB of tmpfs, and 900 to 1,400 MiB of overwrites. One run each, on 8 cores with a load average of 30 to 80. The first four preceded the corrections below.
In each, the rows were right and the checksums equal.

| Case | Lowest free space | Healthy after the end | Slowest commit |
|---|---|---|---|
| A pin, values of 32 KiB | 79 MiB | 51 s | 0.6 s |
| A pin; another node is killed and stays down | 32 MiB | 5 s | **94 s** |
| A pin; another node is killed and started | 33 MiB | 7 s | 12 s |
| A feed, values of 2 KiB; the small node is killed and started | 19 MiB | 50 s | 1.5 s |
| A feed, values of 2 KiB | 22 MiB | 90 s | 0.7 s |
| A pin, values of 32 KiB, with all corrections | 89 MiB | 80 s | 0.3 s |

**Wrong guesses.**

- The first version stopped at the floor of repairs, and replayed 12 MiB for a quorum. That floor is 48 MiB for slow writes, which a new segment and a flush can exceed (reasoned).
- Free space ranked below the probation of a successor. In a further run with a feed, a peer with a stalled disk passed its leaderships to the small node, which kept them for 18 s and **filled its disk**. The peers' probation is the probable cause, and free space now ranks above it.
- The need for a snapshot was computed once per step, so each install was followed by a needless second query. `ScriptedRaceTest` showed that in the CI.
- A leader then also yielded while another member was down, which gains nothing. `RepairVolumeTest` showed that.

**Limits.**

- While appends are dropped, the shard tolerates no failure without a delay. If another member then fails, the shard refuses new values until the pin has ended and the repair has finished.
  The repair first deletes rows, so the node reports no shortage until it has copied pinned versions again.
- If the pin has added less than an eighth to each replica, its end causes no snapshot, and the node lags until an operator frees space. Such a disk is far below the documented size.
- A node that restarts while its quorum needs it has forgotten the dropped appends, and replays the log as before. That can fill its disk (reasoned).
- A leader stores all its entries. One that finds no successor, or that stalling peers keep selecting, can still fill its disk.
- Format 6 has no waiver, so the bug remains until the finalization.

## An independent test

Six runs on real processes dropped appends beside kills, pauses, wipes and drains, with three and five replicas. None lost a commit, and `status` never overstated the tolerance. Two cases had become worse, both without a pin, where another program had filled the disk.

| Case | `5b74fc13` | `580a7d11` |
|---|---|---|
| 135 MiB are free, and another node is killed | Commits paused for 0.16 s | Writes were refused for 19 s, during a repair of 400 MiB |
| 50 MiB are free, the node crashes and restarts, and another is killed | 0.5 s | No leader until the other returned: the node had dropped the entry of its admission |

A replica now starts to drop appends only while it has a pin or a feed (`staysCurrentOnAnAlmostFullDiskWithoutAPinOrAFeed`). Both scripts then paused for 0.15 and 0.5 s again, and a run with a pin was healthy 47 s after its release. With a pin or a feed, both cases remain, and by a reviewer's reading also after a short pin has ended, until space is freed; `votesAfterARestartBesideAPin` is expected to fail.
Untried: a replica that awaits its admission could store entries, and prefer a snapshot. In one more run, a node with 30 MiB free filled its disk after `confirm-disk`.

A lead from reading: a move can count this replica as complete between its request for a snapshot and its next heartbeat response.

## The first attempt

Every 10 s, a node that is stopped by a full disk gets the cluster's status. It deletes its state if all of this holds:

- Each of its shards commits, has no move, and all its other replicas are healthy. A node that asks is down, so two full nodes of one shard never both delete.
- The size of those shards on the others would leave spare space here. While the pin lasts, it does not.
- The node has waited for as long as the copy would take. Another program may have filled the disk, and an operator's cleanup is then cheaper than a copy. This rule at most doubles the time without that replica.

In one run of the tester's script with a pin, the node deleted 967 MiB 61 s after the release, and the cluster was healthy 21 s later.

**Why it was reverted.** The bug cost one node until an operator acted, and lost nothing. The attempt lost data within half an hour of testing: a drained node with an old map deleted the only copy of its rows.
