# The gateway refused a small read as too large

**Found by** an independent tester. The read got `LIMIT_EXCEEDED`.

**Cause.** To find a common version, the client can read the earlier keys of an attempt again. Those replies counted toward the limit of the new read.

**Fix.** That limit grows with the rows that the attempt has read. The budget of all calls still counts every byte.

**Test.** `GatewayLimitsTest.readsAChangedKeyAfterLargeReadsThatTheClientThenRepeats`.
