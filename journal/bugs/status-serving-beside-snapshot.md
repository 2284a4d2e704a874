# `status` exited with 0 for a shard that committed nothing

**Found by** a developer, on three processes, as a variant of [a restart beside a snapshot](restart-beside-snapshot-stopped-shard.md). One replica was stopped, and another installed a snapshot.
No `put` succeeded, but `status` printed `degraded`, and exited with 0. It did the same, and the leader's `/ready` returned 200, while `strace` delayed each
`fdatasync` of both followers by 60 s.

**Cause.** Such followers answer heartbeats, so the leader keeps its term, and "serving" required only a leader. The outage itself is unavoidable.

| Option | Result |
|---|---|
| Require a majority of healthy replicas | Rejected. A follower that lags by 2 s is not healthy, but its shard may commit |
| Require a majority that answers, and is not recovering | Not enough: it misses hung disks. Kept as a second condition, because a leader notices dead followers only after a timeout |
| Commit a probe for each `status` and scrape | Rejected. The role `monitor` would cause writes on every shard, and a data shard already logs its elapsed time every 2 s |
| Let the leader report whether a quorum stores entries | Kept. It shows a snapshot's receiver at once |
| Let the leader time one entry from its append to its application | Kept. It needs no list of causes, and also covers a stalled state machine |

**Limits.** A stall shows after 3 to 5 s. The metadata shard logs nothing while it is idle, so hung disks show there only as lagging replicas until its next entry.

**Tests.** `HealthReportTest.isNotServingWhileTheDisksOfAllFollowersHang` and `isServingWhileAllDisksAreSlow`, `RestartDuringInstallTest.hasNoAppendQuorumOfTheLeaderAndTheReceiver`, and `StatusTextTest`.

**Cost.** One comparison for each tick of a replica, and one byte for each replica in a status reply.
