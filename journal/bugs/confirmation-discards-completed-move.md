# A confirmation undid a move that the map had completed

**Found by** an independent tester of the [history numbers](../history-numbers.md). A disk from before a move was confirmed, while other nodes kept the map from after it. The target never voted again.
In the simulator, its rebuild then stopped the leader with an exception.

**Cause.** The shard's membership named the source, and the map the target. A leader changed the membership only during a move of the map, and assumed that its source was a voter.

**Fix.** A leader whose membership has an earlier generation and other voters than the map repeats the move. If the map already moves the missing voter, that move replaces the obsolete one instead, since the target may be lost.

**Cost.** One comparison per tick of a leader.

**Test.** `DiscardedMoveTest.repeatsAMoveThatOnlyTheMapRemembers`.
