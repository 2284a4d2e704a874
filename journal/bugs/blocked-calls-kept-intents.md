# Calls that waited for an unavailable shard starved a hot key of a healthy one

**Found by** an independent tester, on six nodes. During a known outage, 80 calls a second claimed a healthy key together with a key of the stopped shard. Of 147 calls that needed only the healthy key, 126 and 74 failed in two runs.

**Cause.** The healthy shard granted the intent, the read then waited for the other shard, and nothing released the intent. So each such call occupied the key for a whole lease of at least 30 ms.

**Fix.** Once all pending reads of an attempt have gone to unavailable shards, it releases its intents on the others. That also covers a claim in an earlier or a concurrent call, and scans. Losing an intent is safe, and the lease would have ended it anyway.

**Not built.** The tester proposed deferring such a call in the admission queue. It would then take no turn at all, but its timeout would not name the shard's last error, and a claim of an earlier call would still need the release.

**Tests.** The two cases of `OutageIsolationTest` whose names start with `releases`. Both fail without the fix. On real processes, 147 of 147 calls then committed in both runs, with a median of 8 ms instead of over 2 s.

**Limit.** Such a call still takes one turn of the key, as it does without an outage. One that was sent in the second before the session detected the outage keeps its intent for the lease.
