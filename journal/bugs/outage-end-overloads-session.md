# The end of an outage makes a session refuse calls for healthy shards

**Found by** an independent tester, on real processes, with [the full request table](outage-filled-request-table.md).

**Symptom.** When 16 of 48 shards returned, a session with 10,000 calls per second refused 60% of its updates on the other shards for 2 s, in one of two runs.

**Cause.** All waiting transactions resume at once, and saturate the session's loop. Its admission threshold applies to all shards. In the simulator, no call fails
if those transactions belong to another session, or without the outage. The real processes were not profiled.

**Open.** No fix was tried.

**Test.** `OutageEndTest.servesHealthyShardWhileTransactionsOfTheSameSessionResume` is expected to fail: of 600 updates with a timeout of 1 s, 299 fail, 125 of them as overloaded.
