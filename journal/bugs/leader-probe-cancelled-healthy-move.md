# The leader probe cancelled the move of a shard that had a leader

**Found by** an independent tester. The metadata leader reached neither the replicas of a shard nor the target of its rebuild, and cancelled that rebuild every 10.5 s.

**Cause.** `LeaderProbe`, added in 50fae5e5, took each timeout for a shard without a leader, also if the links of its own node were broken.

**Fix.** If a probe has no reply after 4 s, the metadata leader requests the map from each replica and from the target. The timeout cancels the move only if one of them answered within 2 s.

**Tests.** `StalledMoveTest.keepsTheMoveOfAShardThatTheMetadataLeaderDoesNotReach` fails without the fix. `cancelsTheMoveOfAShardOfWhichOnlyTheTargetAnswers` checks that the probes continue after an ignored timeout.

**Cost.** One map request per member and unanswered probe. The move of a shard without a leader counts toward the limits while the metadata leader reaches none of its members.
