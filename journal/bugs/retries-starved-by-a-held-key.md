# One held key stopped all conflict retries of a session

An independent tester sent five writes per second to a key that an undecided vote held. A transaction with one ordinary conflict on another shard was then never retried.

**Cause.** The hopeless retries used more than the whole budget, which served the oldest transaction first.

**Fix.** Waiting retries are grouped by the key or shard of their abort, and the groups take turns. The total rate is unchanged.

**Test.** `OutageIsolationTest.retriesAConflictWhileOlderTransactionsRetryAHeldKey`.
