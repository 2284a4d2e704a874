# One invalid token made the snapshots of other sessions stale

**Found by** an independent tester. After a read with a token 8 s ahead, writes of that key committed 8 s ahead, and snapshots that began 1 s after their acknowledgement missed them.

**Cause.** Shards accept a lead of 10 s, for the sake of skewed clocks, but an acknowledgement waits for a lead of only 20 ms. A transaction's own token went
to the shards unchecked, and so did inherited tokens up to 1 s ahead, and the version in a snapshot token or a cursor.

**Fix.** `PendingTokens` checks each of them. A token over 10 ms ahead needs a version query. If a shard is silent, the call waits until the token is in the past.

**Rejected.** A stricter limit on the shards would abort valid transactions under skew. An unbounded wait before the acknowledgement would let one token stall other sessions for 10 s.

**Tests.** `ClockErrorTest.keepsVersionsCurrentAfterInvalidToken`, and its variant with a silent shard. Four tests used forged tokens to get versions ahead of the clock; they now let a shard promise that version first.

**Cost.** If the cluster times differ by over 10 ms, a transaction with a very recent token may query all shards first.
