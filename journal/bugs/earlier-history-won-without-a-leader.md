# The earlier history won, or the map deleted the confirmed one

**Found by** reasoning about the limits of [history numbers](../history-numbers.md#the-earlier-history-has-a-majority), and then shown in the simulator. A false confirmation discarded moves, the confirmed
replicas acknowledged a commit, and the partition healed. That commit was lost in 6 of 7 scripted cases.

**Causes.**

- Without a leader, a confirmed member told its term to a member of the earlier history. With the targets of the moves, that one won an election for a later number.
- If the metadata shard was not confirmed, its map listed the targets. The confirmed nodes adopted it, and deleted the only replicas of their history. The README did not list this case.

**Fix** (format 7). A member raises its vote floor to each history in which it knows of a commit, and the floor travels with the term. Its node refuses a map that drops a replica of that shard,
until the shard's leader has reported the history and its voters.

**Tests.** In `DiscardedMoveTest`: `keepsALaterCommitOfAConfirmedShardWithoutALeader`, `keepsConfirmedReplicasThatTheMapHasMovedAcrossARestart` and `keepsALaterCommitIfTheEarlierHistoryHearsOfTheConfirmation`.

A contact during the confirmed election itself needed [another fix](earlier-history-overheard-the-election.md).

**Cost.** A message, a field of `node.meta`, and one report after each confirmation. See [there](../history-numbers.md#cost).
