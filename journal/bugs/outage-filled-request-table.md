# Reads of unavailable shards failed a session's calls on healthy shards

**Found by** an independent tester, on real processes.

**Symptom.** 16 of 48 shards were unavailable, and a session made 3,600 reads of 12 keys per second. After 20 s, over 95% of its updates on healthy shards
failed with "too many requests are pending". At 10,000 calls per second, half of them were refused as overloaded in some seconds.

**Causes.** The waiting reads took all of the router's capacity. And once their timeouts began to expire, each sweep scanned all of them, which saturated the loop.

**Fix.** Reads and scans of an unavailable shard get half of the capacity. A large backlog of a silent shard is scanned every 100 ms. In three runs, no update failed during the outage.

**Tests.** `ShardRouterTest`: `keepsCapacityForOtherRequestsThanReadsOfAnUnavailableShard`, `resendsTheBacklogOfAnUnavailableShardInFewScans`.

**Cost.** Above 131,072 pending requests, such a read fails before its timeout. Timeouts in that backlog were 100 ms late, until [a later fix](late-timeouts-during-outage.md).

**Limit.** When the outage ends, all waiting reads resume. In one of two runs at 10,000 calls per second, that overload refused 60% of the updates for 2 s.
See [the open bug](outage-end-overloads-session.md).
