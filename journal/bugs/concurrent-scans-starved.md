# Scans and large reads of a fixed concurrency starved

**Found by** an independent tester, on 3 real nodes. 384 threads repeated a scan of 1,000 rows, or a read of 1 MB, for 20 s. 216 scans and
145 reads timed out after 10 s, although the mean wait was below 1 s. The message often said "no reply from" a node that had answered.

**Cause.** A loop serves pages and large values by priority, and refuses them after 250 ms. The repetition kept its random priority, so newer
reads passed a low draw until its timeout. Any success on the shard also erased the refusal that the message would have named.

**Fix.** `PriorityAging` raises the priority of a read after `QUEUE_FULL`: to the minimum of the session's recent draws, and from there in
proportion to its age, by at most 2 × `Priorities.SCALE`. Nodes are unchanged. Each request keeps its leader's last refusal for the message.

- The first version lacked the step to the recent minimum, and 65 reads still timed out. The draws of calls that start together are far lower than later ones.
- Ranking by deadline was not tried. It would starve long timeouts, and make idle sessions wait behind the backlog of a busy one.

**Tests.** `ConcurrentScanTest.completesAllScansOfFixedConcurrency`, `PriorityAgingTest.raisesPriorityOfRefusedReadUpToLimit` and
`ShardRouterTest.reportsFullQueueInTimeoutAlthoughOtherRequestsSucceed` fail without the fix. The tester's case had no failure in 7,161 scans and 6,600 reads.

**Cost.** The wait is spread over all reads of an overloaded session, so their median latency rises. One run of 12 s each, with values of 1 MB,
3 nodes and 6 cores of a busy machine, where rates vary by a factor of two between runs:

| Load | Successes before, after | Failures before, after | Median latency before, after |
|---|---|---|---|
| 128 threads, 4 values of several shards | 1,241, 1,258 | 89, 0 | 0.05 s, 0.7 s |
| 1,000 transactions/s, 1 value and a write | 3,642, 3,445 | 8,358, 8,555 | 0.2 s, 6.3 s |
| 250 transactions/s, 4 values and a write | 652, 1,703 | 2,348, 1,297 | 3.1 s, 6.3 s |

Three other sessions had no failure before or after: one with small transactions, and two with occasional large reads and timeouts of 1 s and 60 s.
The slowest of those reads took 0.3 s before and 1.4 s after.

**Open.** The increase is bounded, so in the simulator some scans time out at a mean wait of about 6 s of 10 s
(`ConcurrentScanTest.completesAllScansThatWaitForOverHalfOfTheirTimeout`). The excess still fails with `DatabaseUnavailableException`,
not `DatabaseOverloadedException`.
