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

- In a map that is no older than its own, every shard commits, has at least three replicas and no move, and all replicas on other nodes are healthy. A node that asks is down, so two full nodes never both delete.
- The size of those shards on the others would leave spare space here. While the pin lasts, it does not.
- The node has waited for as long as the copy would take. Another program may have filled the disk, and an operator's cleanup is then cheaper than a copy. This rule at most doubles the time without that replica.

**Tests.** `ThreeNodeClusterTest.deletesTheStateOnAFullDiskOnlyIfItsRepairFitsAndIsDue` and `StatusInspectorTest`.
Only the tester's script fills a real disk. In one run with a pin, the node deleted 967 MiB 61 s after the release, and the cluster was healthy 21 s later. With a feed, these times were 58 and 9 s.

**Three bugs in the first fix,** all found by an independent tester:

- It checked only the shards that the other nodes' map assigned to the node. A drained node returned with an old map that assigned none, and with `--replicas 1` **the node deleted the only copy of all rows**. Now every shard is checked.
- It deleted file by file. After a kill, the rest opened with missing blob files, and its repair waited for space. **Wrong guess:** that the start would refuse such a database. Now a rename precedes the deletion.
- It counted a state on another file system as space to gain. Such a node now deletes nothing.

The scripts for the first two pass, in one run each. No test in CI interrupts the deletion.

**Cost.** The repair copies all rows of the node. Until it ends, the old state is no fallback for the loss of both other replicas.

**Limits.** The node is down while the pin or feed needs more than its disk. It stays down if the deletion would not leave spare space.
