# A new epoch started below a node that had kept running

**Found by** an independent tester. One node was cut off while the others restarted. Once it reached its group again, 235 of 1,074 default snapshots lacked an acknowledged commit, without any clock fault.

**Cause.** The cluster time led the wall clocks by 250 ms, from an earlier start after a survey. The restarted reference knew only the wall clocks and the shards' logged times, so it started below the survivor.
That node's group adopted its bound, and committed ahead of the synchronized nodes.

**Fix.** [Snapshots no longer use the cluster time](../fresh-snapshots.md). For the order of commits, each grant of format 7 logs the lead over the wall clocks, and a reference without a bound starts 250 ms above their sum.
That may exceed the survey and the wall clocks by at most a minute, or a correction of very late clocks during the outage would move the time by years.
A step back of the wall clocks during the outage still hides a survivor. The script now shows 0 of 1,641.

A reviewer's two leads in the same method were real too:

| Lead | Fix | Test in `TimeReferenceTest` |
|---|---|---|
| A second leader published its exact time when the old leases ended, although a third had just continued from one of them | The inherited uncertainty lasts until a grant commits that was proposed after that end. Refusing older leases would have cost 4 s without a time | `keepsItsInheritedUncertaintyUntilAGrantAfterTheOldLeasesCommits` |
| The first epoch after 0.2.0 skipped the survey | Only a reference that knows no logged time skips it. One whose hosts hold no data, and have heard no other node, still does | `startsTheFirstEpochOfAnOldClusterAboveItsShards` |

**Test.** `SnapshotFreshnessTest`, and `ClusterTimeTest.startsNoTimeBelowANodeThatKeptRunningWhileItWasCutOff`.

**Cost.** After each restart of all metadata replicas in a cluster of more than three nodes, the time leads by another 250 ms, and returns within 20 minutes.
