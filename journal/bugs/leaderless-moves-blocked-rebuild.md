# Shards without a leader blocked the rebuild of other shards

**Found by** a developer, from an independent tester's lead. Of seven processes, one died and one restarted, so their six common shards waited for `node confirm-disk`.
The dead node's three other shards had a leader, but were not rebuilt within 7 rebuild delays.

**Cause.** Two of the waiting shards held both moves of the only target. The planner exempted only shards whose majority the map lists as down.

**Fix.** The metadata leader sends a request to each moving shard every 2 s (`LeaderProbe`), and cancels the move if no leader answers within 8 s. A cancelled move counts toward
no limit, and stays in the map until the shard has a leader. Not counting the running move would have let all such copies start at once later.

**Tests.** `StalledMoveTest.rebuildsBesideShardsWithoutALeader` and `MapEditorTest.cancelsALongMoveOnlyIfItsShardHasNoLeader` fail without the fix.

**Cost.** Those requests. Each pair of shards without a leader still delays the others by 10 s.
