# No command can confirm a node that only a discarded map has (open)

**Found by** an independent tester, on real processes. A false confirmation of the metadata shard discarded the addition of a node. One of its shards waited for that node's confirmation, but `status` did not list it, and `node confirm-disk` did not know it.

**Cause.** Only a shard's leader [restored such nodes](../history-numbers.md#discarded-moves), and the shard had no leader without the confirmation.

**The attempt,** in `e940b9b7`. A node that waits for a confirmation, and has refused a map that lacks it, asks the metadata shard to restore it. That also covers a confirmed node that the earlier history has removed.
A node that was properly removed refuses no map, and so never asks.

**Rejected.** A direct connection of `confirm-disk` to the node. `status` would still not name the node, and neither would the Java API.

**Wrong guess.** The node was first restored as up. The planner then moved a replica to it, which linked it with a member of the earlier history that the other confirmed node could not reach. Its leader then never committed (`keepsConfirmedReplicasThatTheMapHasMovedAcrossARestart`). It now counts as down until it adopts a map.

**Why it was reverted.** An independent tester lost an acknowledged commit with it, in 2 of 2 runs on real processes. Two restored nodes held a majority of the discarded replicas of five shards, and `status` asked for their confirmation.
That covers all waiting replicas of a node, also those of shards that the confirmed history was already serving. The two elected the discarded log in a higher history. Without the attempt, two shards stay without a leader, and nothing is lost.
`node remove` also reported such a node as removed, and it then restored itself.

**Untried:** a replica that the refused map has superseded could refuse its confirmation.

**Test.** `DiscardedMoveTest.listsAnAddedNodeThatWaitsForItsConfirmation` is expected to fail.
