# The leader probe trusts the isolated source of a move

**Found by** an independent tester, as the remainder of the bug that `f3962d87` fixed. A healthy rebuild was cancelled every 10.5 s, and still finished.

**Cause.** Any member's reply shows `LeaderProbe` that its own links work, even if that member is cut off from the shard too.

**Open.** No fix was tried.

**Test.** `StalledMoveTest.keepsTheMoveOfAShardOfWhichOnlyTheIsolatedSourceAnswers` is expected to fail.
