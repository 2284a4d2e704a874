# A node that kept stalling got the shards of saturated leaders

**Found by** an independent tester, as a lead. In the simulator, a node of a saturated group was paused for 400 ms every 2 s. It led shards at all 10 pauses in each of 16 runs, with 36 to 43 changes of leader.

**Cause.** A saturated leader ignored its successor's probation, because an overload makes each leader in turn miss its heartbeats. It checked the successor's wake-up delay instead, in which a stall counts with at most 20 ms.
Nor did such a transfer count as an attempt, so the probation never grew.

**Fix.** Saturation excuses only a failure that load can explain. A node that is silent while it leads nothing, or for more than three election timeouts, serves its whole probation.

**Test.** `StableLeadersTest.saturatedLeadersGiveNoShardToAFollowerThatKeepsStalling`.

**Cost.** Two saturated nodes get the help of a returning third one 5 s later. **Limit.** A leader with stalls of 65 to 200 ms still gets its share back while the others are saturated.
