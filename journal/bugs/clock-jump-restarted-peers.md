# One node's clock jump restarted all its peers

**Found by** an independent tester, before a release. A node's monotonic clock jumped 30 s during a pause of 8 s. Its healthy peers restarted, and beside
a fourth node that was down, 6 of 8 shards waited for an operator.

**Cause.** The [check for a restored machine](../memory-restore.md) took one peer's gain of time for a local loss.

**Fix.** The connection stays unused for up to 2 s. If another peer's clock has agreed with the local one over the whole interval, the node continues.
Without such a peer the two cases cannot be told apart, and the node still restarts, because the alternative can lose a commit.

**Test.** `MemoryRestoreTest.restartsNoPeerOfANodeWhoseClockJumpsDuringAPause`.

**Later.** The witnesses were [deleted](../memory-restore.md): a node whose monotonic clock jumps restarts itself.
