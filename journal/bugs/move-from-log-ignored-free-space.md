# A move without a snapshot filled its target's disk

**Found by** an independent tester. A node with 164 MiB free joined a cluster whose logs still reached back to their first entry. It took two replicas, and stopped with a full disk.

**Cause.** Only the receiver of a snapshot checked the free space.

**Fix.** Without space, the target of a move ignores the first entries of the log too, and the move is cancelled. In the same run the cluster stayed healthy.
Later appends are never ignored, because one of them makes the target a voter, which the majority may need.

**Test.** `MembershipTest.movesNoReplicaFromTheLogToATargetWithoutSpace`, which fails without the fix.

**Limit.** A copy from the log that has begun continues into the reserve. It is at most as large as the shard's retained log.
