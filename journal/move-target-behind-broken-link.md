# A move waits if the leader cannot reach its target

**Found by** an independent tester. A drain stayed at its last replica for 27 s, until the broken link was repaired.

**Cause.** Only the leader sends the log or a snapshot to a target. After the rebuild delay the move is cancelled, but the planner can select the same target again.

**Open.** A transfer of the leadership to a replica that reaches the target would end it. That was not built.

**Test.** `MembershipTest.finishesADrainWhoseTargetTheLeaderCannotReach` is expected to fail.
