# The memory of a replay grew with the replica count

**Found by** a reviewer, from the code.

**Cause.** Each replica held one read of 256 KiB, or one larger entry, while the state store applied backpressure. With many replicas, that was the whole unflushed log.

**Fix.** A replica needs one of the four permits of its loop's `ReplayLimiter` to hold a read. It returns the permit after each read, and when it closes or loses its state.

**Test.** `ReplayTest`, which fails without the limit.

**Two related suspicions were wrong.** A replay does not retry an unreadable entry: the read throws, and the next start reports the loss
(`WriteAheadLogTest.failsAtADamagedEntryThatWasNeverLoaded`). The marker of a lost state needs no flush, because each start derives it again from the loop's record
(`DamagedReplicaTest.recoversFromALostStateDespiteCrashesBeforeItsSnapshot`).
