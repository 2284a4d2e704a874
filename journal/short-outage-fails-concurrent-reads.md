# A short outage fails many concurrent reads before their timeout

**Found by** an independent tester, on real processes.

**Symptom.** A session ran 25,000 reads of 12 keys at a time, with a timeout of 30 s. The only node paused for 4 s, and about 60,000 calls failed at once.
In 3 of 6 runs, the session then also shed its fixed concurrency. In a longer run, that lasted until the load ended, 10 s after the pause.

**Cause.** Since [the fix for a full request table](outage-filled-request-table.md), reads of unavailable shards get only half of the router's capacity.
The shedding is unexplained. Probably the successors of the failed calls count as growth of the backlog.

**Open.** No fix was tried. Any fixed reserve fails some reads that would fit, so a fix must evict waiting reads only when another request needs their capacity.
The reserve stays, because without it over 95% of the calls on healthy shards failed.

**Test.** `ShardRouterTest.keepsReadsOfAnUnavailableShardWhileItHasUnusedCapacity` is expected to fail. It does not show the shedding.
