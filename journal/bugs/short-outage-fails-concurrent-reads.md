# A short outage fails many concurrent reads before their timeout

**Found by** an independent tester, on real processes.

**Symptom.** A session ran 25,000 reads of 12 keys at a time, with a timeout of 30 s. The only node paused for 4 s, and about 60,000 calls failed at once.
In 3 of 6 runs, the session then also shed its fixed concurrency. In a longer run, that lasted until the load ended, 10 s after the pause.

**Cause.** Since [the fix for a full request table](outage-filled-request-table.md), reads of unavailable shards get only half of the router's capacity.
The shedding has [another cause](waiting-reads-left-backlog.md).

**Attempt.** Reads could use the whole capacity, and other requests evicted them when it was full. With both changes, the tester's case had no failure in three runs.
But the backlog at the end of a long outage doubled, and could no longer be evicted. Calls for healthy shards then failed with "too many requests are pending", up to 2,600 commits
had unknown outcomes instead of at most about 600, and an overloaded session recovered up to 12 s later. The eviction was not kept.

**Open.** The reserve stays, because without it over 95% of the calls on healthy shards failed.

**Test.** `ShardRouterTest.keepsReadsOfAnUnavailableShardWhileItHasUnusedCapacity` is expected to fail.
