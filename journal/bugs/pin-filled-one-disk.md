# A pin filled one disk, and its node never started again (open)

**Found by** an independent tester. 8 MiB of rows were overwritten beside a pin or a feed, and one of three disks had 1,100 MiB. Its node stopped with a full disk.
After the pin's release, the others collected their versions. That node kept 969 MiB of them, and refused connections for ever.

**Cause.** A [minority's shortage](one-disk-expired-feeds.md) ends no pin, so the follower wrote until ENOSPC. It then waited for 48 MiB, which only a running node could free.

| Option | Result |
|---|---|
| Start with the space of the file `reserve` | Not built. The release of the pin follows all missed entries in the log, so the catch-up fills the disk again |
| A follower without space takes snapshots instead of entries | Not built. It needs rules for a leader, and for a follower that the majority needs. While the pin lasts, it would copy all rows again and again |
| **The stopped node deletes its state** | Built in `b0b212f3` and `b44ce76c`, and reverted. A lost state beside an intact log is an existing case of repair, and the space is free before the start |

**The attempt.** Every 10 s, a node that is stopped by a full disk gets the cluster's status. It deletes its state if all of this holds:

- Each of its shards commits, has no move, and all its other replicas are healthy. A node that asks is down, so two full nodes of one shard never both delete.
- The size of those shards on the others would leave spare space here. While the pin lasts, it does not.
- The node has waited for as long as the copy would take. Another program may have filled the disk, and an operator's cleanup is then cheaper than a copy. This rule at most doubles the time without that replica.

In one run of the tester's script with a pin, the node deleted 967 MiB 61 s after the release, and the cluster was healthy 21 s later.

The scripts for the first two pass, in one run each. No test in CI interrupts the deletion.

**Why it was reverted.** The bug costs one node until an operator acts, and loses nothing. The attempt lost data within half an hour of testing, and no tester has checked its second version.
A follower that stops storing entries above its reserve, and counts as [stalled](restart-beside-damaged-replica.md), would need no deletion by a stopped process.

**The second attempt** was built, and was not merged in time. The leader tells a voter without space that a quorum with space commits without it. That voter gives up its leaderships, drops appends,
and asks for a snapshot once the leader's replica has shrunk or the quorum needs it. It passed `SmallDiskTest`, and 6 of 7 runs on real processes of successive versions, in which the cluster was healthy 5 to 90 s after the end of the pin or feed.
In the other run, the small node kept a leadership and filled its disk, after which free space was ranked above a successor's probation. No independent tester has checked it.
