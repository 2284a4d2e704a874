# An idle cluster with slow disks moved its leaders

**Found by** `HealthReportTest.isServingWhileAllDisksAreSlow`, which failed with 1 of 12 offsets of its seed. With syncs of 400 ms on all nodes, 17 of 100 seeds had a transfer, and in 6 a shard did not serve for seconds of the test's window.

**Cause.** Slow syncs prevent a planned transfer, but that rule used the disk's mean delay, which falls between the syncs of an idle loop.

**Fix.** The rule also uses the duration of the last two syncs, like the [comparison with peers](equally-slow-disks-moved-leaders.md). 4 of 200 seeds have a transfer, and none an outage in that window.

**Test.** `FailoverTest.keepsIdleLeadersIfAllDisksAreSlow`, in which a preferred leader returns. Without the fix, it fails with its seed, and with none of three others.

**Limit.** A leader still leaves after its first slow sync, because it cannot know yet that the other disks are slow too.
