# One undecided vote stopped the garbage collection of a healthy shard

**Found by** an independent tester, from the code. During another shard's outage, a shard kept every superseded row, even with low disk space.

**Cause.** `RetentionService.logBounds` kept the garbage collection version below the `lower` of each undecided vote.

**Fix.** The bound is removed, and a vote may commit at or below that version. That is safe: the collection never deletes the latest value of a key,
no other write passes a held key, and a read at or above the vote's `lower` waits for the decision. Only the expiry of idempotency keys keeps the
bound, because their retention must start with the decision.

**Test.** `UnavailableParticipantTest.collectsGarbageAboveAnUndecidedVoteAndCommitsItLater`. Two cases of `ShardValidationTest` replace one that asserted the old bound.

**Cost.** An earlier release cannot apply a log with such a commit. The outcome records of participants still accumulate during an outage,
because the resolved watermark needs all shards.
