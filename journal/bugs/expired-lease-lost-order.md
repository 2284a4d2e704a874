# Commits lost real-time order 4 s into a partition

**Found by** a developer, as a documented limit. An independent tester's recorded check had to exempt 14.7% of its attempts for it. Without that exemption, two runs with partitions of 22 s had two violations each, by 0.5 to 8.6 ms.

**Cause.** A node discarded its upper bound of the cluster time with its lease, although only a step of the time invalidates that bound. It then selected versions near its lower bound, which falls behind by 0.5 ms a second.
A restarted node ignored the bounds of peers without a lease, so a restarted reference stepped by 250 ms beside nodes that knew the time.

**Fix.** [Holdover](../holdover.md): the bound stays in use, nodes pass it on, and a reference continues from it. The same runs then had no violation. [Three cases](../../docs/guarantees.md#real-time-order) remain.

**Test.** `ClusterTimeTest.keepsOrderBetweenSeparatedGroupsWithoutTheMetadataShard`, `continuesTheTimeOfOtherNodesAfterARestartOfTheMetadataShard` and `keepsOrderWithAGroupThatIsCutOffWhileTheReferenceFailsOver`; `ClusterTimeChecker` in the random seeds.

**Cost.** Results of a node without a lease wait 2 ms for each second since its last sample, up to 60 ms, which [limits a hot key](../holdover.md#results). After an outage of the metadata shard, that wait lasts for 4 to 5 s more.
