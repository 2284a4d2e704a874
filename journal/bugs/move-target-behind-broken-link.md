# A move waited if the leader could not reach its target

**Found by** an independent tester. A drain stayed at its last replica for 27 s, until the broken link was repaired.

**Cause.** Only the leader sends the log or a snapshot to a target. After the rebuild delay the move is cancelled, but the planner can select the same target again.

**Fix.** A leader that has not reached the target of a drain or rebuild for 5 s makes a planned transfer to the next replica.
No leadership returns to the preferred leader during a move, which already held for data shards on separate machines.
On four processes with one broken link, a drain had not finished after 120 s. With the fix it took under 16 s.

**Cost.** A shard with a broken link between two replicas tolerates no failure, and `status` says so. That held for 4 of 7 shards while the drain waited, and for all 7
after it. A move that only balances therefore still waits. A dead target causes a planned transfer every 5 to 6 s, until its move is cancelled.

**Test.** `MembershipTest.finishesADrainWhoseTargetTheLeaderCannotReach`, which was expected to fail.

**Second version.** At first each replica transferred once per move. Another tester paused the new leader for 1 s; the former one won the election, and the drain waited again.
That limit is gone (`BrokenLinkDrainTest`).

A third version [asks the successor](move-target-reached-by-avoiding-node.md) whether it reaches the target.
