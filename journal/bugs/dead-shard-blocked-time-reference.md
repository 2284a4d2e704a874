# One dead shard kept all nodes unsynchronized

**Found by** a reviewer, and shown by an independent tester. A zone and one more node were down. After a pause of the reference, or a grant that no node had seen, no node synchronized again, and 10 of 10 snapshots on healthy shards failed.

**Cause.** A reference used only its own upper bound, and otherwise waited for the version of every shard. Snapshots then asked all shards too, and failed on each changed key.

**Fix.** The reference uses the bound of any metadata replica. Without one, it waits 1 s for the shards, and lets the wall clocks and their [logged offset](epoch-below-surviving-node.md) stand for the silent ones, in format 7.
It still waits for all shards if it has restarted, and a known time shows that the wall clocks stepped back. An earlier design started without the shards, and gave stale snapshots. Those [no longer depend on it](../fresh-snapshots.md), nor fail beside a dead shard.
Both scripts now synchronize after each fault, and 0 of 10 snapshots fail.

**Test.** `ClusterTimeTest.synchronizesAfterARestartOfAllNodesWhileAShardIsDown` and `synchronizesAfterAnUnpublishedGrantWhileAShardIsDown`; `SnapshotFreshnessTest.readsBelowALaterWriteWhileAnotherGroupIsDown`.

**Cost.** 8 bytes a second in the metadata log. If the wall clocks step back unseen while a shard is cut off, its versions can be ahead of the new time.
