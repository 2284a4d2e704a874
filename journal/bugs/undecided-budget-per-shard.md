# Each unavailable shard added a vote beyond the budget

**Found by** an independent tester. With 96 shards, half of them without a majority, one transaction of 12 MiB per second put the healthy nodes into an
`OutOfMemoryError` crash loop.

**Cause.** Above the budget, a leader rejected a prepare only if it already knew a participant to be silent. For any other one it sent a probe and voted.
A vote of up to 16 MiB could also start just below the budget.

**Fix.** A prepare that does not fit needs a reply of each other participant from the last 500 ms. It waits for its probes before it logs anything, and is
rejected after 1 s, or after 250 ms if the budget is already exhausted.

**Tests.** `UnavailableParticipantTest.admitsNoVoteBeyondTheBudgetForAParticipantThatWasNeverAsked` and `admitsAVoteThatAloneExceedsTheBudgetOnlyAfterAReply`,
which fail without the fix.

**Cost.** Such a prepare can take one more round trip, rounded up to 4 ms. It aborts if a participant's failover outlasts the wait, and `runTransaction` repeats it.
