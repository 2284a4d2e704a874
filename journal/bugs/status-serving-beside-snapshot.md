# `status` exits with 0 for a shard that waits for a snapshot

**Found by** a developer, on three processes, as a variant of [a restart beside a snapshot](restart-beside-snapshot-stopped-shard.md). One replica was stopped, and another installed a snapshot.
No `put` succeeded, but `status` printed `degraded` and `1 of 3 replicas healthy`, and exited with 0.

**Cause.** The receiver answers heartbeats, so the leader keeps its term, and `ClusterStatus.isServing` requires only a leader. The outage itself is unavoidable.

**Open.** No fix was tried. `isServing` could also require a majority that is reachable and not recovering.

**Test.** `StatusTextTest.isNotServingBesideADeadReplicaAndASnapshotInstall` is expected to fail.
