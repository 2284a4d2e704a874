# An idle successor was throttled after a failover

**Found by** `LeadershipPolicyTest` on other seeds.

**Symptom.** After a failover from a leader with a slow link, transactions took up to 725 ms in 3 of 16 seeds.

**Cause.** The slow link raised the leader's admission threshold, and sessions applied it to the successor for 250 ms or more.

**Fix.** An inherited threshold falls nine times as fast while the successor replies. None of 12 seeds fails.
Deleting the inheritance was tried: a flooded shard then collapsed in 10 of 16 seeds.

**Test.** `EndpointLoadTest`.
