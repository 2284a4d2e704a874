# A replica with a hung disk was reported healthy

**Found by** an independent tester, on three nodes whose third had every sync blocked.

**Symptom.** After 40 s, `/ready` of that node was 200, `node wait` exited with 0, and `status` reported one tolerated failure. The
documented rolling restart then stopped node 1, and with it all commits.

**Cause.** A follower applies an entry once the leader has committed it, which needs only the other two disks. `LagDetector` got the
applied index, so it saw progress without any sync. A leader has the same gap: its two followers commit for it. It normally hands its
shards over, but not to followers whose disks are slow too.

**Fix.** Progress is the lower of the applied and the durable index. A leader keeps its role in the status, since it serves, and its
node reports the gauge `lagging_leaders`. While that is positive, the node's leaders count as unhealthy in `status`, `node wait`,
`/ready` and the metrics. An idle data shard logs its bounds every 2 s, so the check needs no load.

**Tests.** `HealthReportTest.countsNoFollowerWithHungDisk` and `countsNoLeaderWithHungDisk` both failed before. With the fix, the
tester's script gets 503 from `/ready`, and `status --wait` fails.

**Cost.** A replica whose syncs take over 2 s now makes the cluster `degraded`.
