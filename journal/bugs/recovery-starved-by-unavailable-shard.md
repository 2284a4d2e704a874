# One unavailable shard stopped the recovery on healthy shards

**Found by** an independent tester. While over 1,024 votes waited for an unavailable shard, the keys of a dead client that had never
used that shard were still held after 29 s.

**Cause.** A leader ran at most 1,024 resolutions, and each sweep gave all slots to the same waiting votes. Each of them also sent a request to
every participant, so the pending requests of a loop grew with its leaders.

**Fix.** The limit is now 256 pending requests per loop and participant. A vote whose participant has no free slot asks the others every 2 s,
because one of them may know the decision.

**Test.** `UnavailableParticipantTest.resolvesOtherVotesWhileManyWait`.

**Cost.** After an outage, a loop resolves at most 256 votes per participant at a time.
