# The leader probe trusts the isolated source of a move

**Found by** an independent tester, as the remainder of the bug that `f3962d87` fixed. A healthy rebuild was cancelled every 10.5 s, and still finished.

**Cause.** Any member's reply shows `LeaderProbe` that its own links work, even if that member is cut off from the shard too.

**Fix.** The probe asks no member that is down, which covers the source of every rebuild.

**Test.** `StalledMoveTest.keepsTheMoveOfAShardOfWhichOnlyADownSourceAnswers` fails without the fix.

**Cost.** If the only running member of a shard and its move is marked as down, the move [keeps its slots](dead-shards-hold-target-slots.md).

**Open.** The reply of an isolated replica still counts until the rebuild delay marks it as down, so `keepsTheMoveOfAShardOfWhichOnlyTheIsolatedSourceAnswers`, which drains, is expected to fail.
Ignoring a draining source too was tried and rejected: if that source is the last running member, its moves then block other drains indefinitely (`drainsBesideMovesOfWhichOnlyTheSourceRuns`).
