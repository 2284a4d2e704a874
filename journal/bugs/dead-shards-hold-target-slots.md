# Shards without a running member hold the move slots of a dead target

**Found by** a developer, in the simulator, from a tester's lead. All three replicas of two moving shards died together with their target. The drain of another node then kept two replicas, although a running node could take them.

**Cause.** Only a leader reports a node as down, and `LeaderProbe` cancels a move only if a member answers. The planner keeps selecting the dead target, whose two slots stay occupied.

**Open.** No fix was tried. Cancelling without a member's reply [cancelled healthy moves](leader-probe-cancelled-healthy-move.md), which takes fewer faults than these four deaths.

**Test.** `StalledMoveTest.drainsBesideMovesOfWhichNoMemberRuns` is expected to fail. It passes if the source keeps running.
