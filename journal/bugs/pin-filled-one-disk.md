# A pin filled one disk, and its node never started again

**Found by** an independent tester. 8 MiB of rows were overwritten beside a pin or a feed, and one of three disks had 1,100 MiB. Its node stopped with a full disk.
After the pin's release, the others collected their versions. That node kept 969 MiB of them, and refused connections for ever.

**Cause.** A [minority's shortage](one-disk-expired-feeds.md) ends no pin, so the follower wrote until ENOSPC. It then waited for 48 MiB, which only a running node could free.

| Option | Result |
|---|---|
| Start with the space of the file `reserve` | Not built. The release of the pin follows all missed entries in the log, so the catch-up fills the disk again |
| A follower without space takes snapshots instead of entries | Not built. It needs rules for a leader, and for a follower that the majority needs. While the pin lasts, it would copy all rows again and again |
| **The stopped node deletes its state** | Chosen. A lost state beside an intact log is an existing case of repair, and the space is free before the start |

**Fix.** Every 10 s, a node that is stopped by a full disk gets the cluster's status. It deletes its state if all of this holds:

- Each of its shards commits, has no move, and all its other replicas are healthy. A node that asks is down, so two full nodes of one shard never both delete.
- The size of those shards on the others would leave spare space here. While the pin lasts, it does not.
- The node has waited for as long as the copy would take. Another program may have filled the disk, and an operator's cleanup is then cheaper than a copy. This rule at most doubles the time without that replica.

**Tests.** `ThreeNodeClusterTest.deletesTheStateOnAFullDiskOnlyIfItsRepairFitsAndIsDue` and `StatusInspectorTest`.
Only the tester's script fills a real disk. In one run with a pin, the node deleted 967 MiB 61 s after the release, and the cluster was healthy 21 s later.

**Cost.** The repair copies all rows of the node. Until it ends, the old state is no fallback for the loss of both other replicas.

**Limits.** The node is down while the pin or feed needs more than its disk. It stays down if the deletion would not leave spare space, or if its shards have under three replicas.
