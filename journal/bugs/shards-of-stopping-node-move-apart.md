# The shards of a stopping node moved up to 40 ms apart

**Found by** a review of the tests, in the simulator, on 3 seeds of 48. A transaction across those shards then waited for two transfers.

**Cause.** A target's confirmation counted only in the tick after it. One late packet or sync delayed its shard by a tick, or restarted the preparation.

**Fix.** A confirmation counts for 25 ms, during which the source keeps its target.

**Test.** `TransferLoadTest.movesShardsTogetherWithoutAbort` failed on seeds 2, 5 and 36 without the fix, and passed on seeds 1 to 64 with it.
