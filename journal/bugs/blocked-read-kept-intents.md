# A blocked read kept the intents of free keys

**Found by** an independent tester, during the outage of another shard.

**Symptom.** A transaction read a free and a held key for update. For its whole timeout, no other session could write the free key.

**Cause.** A lease cannot expire during a read, covers all intents of its owner on the shard, and was extended when the wait expired. The
client then repeated the read at once.

**Fix.** A read that meets a vote whose recovery has been due for 250 ms lets its lease expire. Doing so as soon as recovery is due was
rejected: every failover would then release the whole queue of a hot key.

**Tests.** `BlockedReadTest.writesFreeKeyThatBlockedReadHasClaimed` failed before, and the tester's script now passes.

**Cost.** A read that began earlier keeps its intents for up to 1 s more. After the outage, the transactions that waited for one key
conflict once.
