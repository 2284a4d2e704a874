# A session acknowledged future versions after a brief restart of all nodes

**Found by** the simulator, after an unrelated change had altered seed 503. A commit was acknowledged 44 ms before the cluster time reached its version, and a later transaction was ordered before it. No clock was wrong, and all leaders were synchronized.

**Cause.** A session extrapolates the last reported time, and accepted a lower report only after 1 s. The cluster time had led the wall clocks by 165 ms. All three nodes restarted within 0.7 s, and continued from the wall clocks, which were above all versions.
The session's bound was then ahead of the time, so it skipped its waits.

**Fix.** The first report on each connection replaces a higher bound. A restarted node can only be heard on a new connection, also through a proxy.
Continuing with the logged lead would have depended on the wall clocks. Accepting each lower report would have made every session wait for its slowest node.

**Test.** `ClockErrorTest.withholdsAFutureVersionAfterABriefRestartOfAllNodes`. It was not shown on real processes, which would have to serve again within 1 s.

**Cost.** One branch per reply. `SnapshotFreshnessTest.failsInsteadOfOmittingACommitWithASilentShard` needs a commit that is acknowledged 2 s ahead of one group, so its writer now connects to that group first. Its assertions are unchanged.
