# A snapshot lacked a change that a feed had delivered

**Found by** a design review, and shown by an independent tester with a round trip of 80 ms between two replica groups: 14 to 31 of 40 snapshots were stale.

**Cause.** A commit version can be ahead of the cluster time, and its decision leaves before the writer's wait. A page raised its session's version without that wait.

**Fix.** A page completes through `SessionVersions.acknowledgeVersion`, like pins, outcome queries and snapshots.

**Tests.** `FeedTimeTest.deliversAChangeOnlyOnceItsVersionHasPassed`, and `FeedProbe` in the random seeds.

**Cost.** A page with a very recent change waits for the uncertainty of that leader's time.
