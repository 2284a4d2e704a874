# An overloaded leader won its shards back

**Found by** an independent tester, as a lead: it led again 34 to 120 ms after a handover.

**Cause.** The source of a transfer campaigns first if its target fails. It took the target for failed after one election timeout without a heartbeat of that shard, or at once if it excluded the target.
But the target's election waits behind the backlog that caused the transfer, and its pings report a stalled source as silent. The third replica grants the vote, because it has no other leader yet.

**Fix.** While the target's pings arrive, the source waits for four timeouts and does not exclude it. A silent or disconnected target is replaced as fast as before.

**Test.** `StableLeadersTest.saturatedLeaderWaitsForTheLateElectionsOfItsSuccessors`, with one slow sync on the targets. The case of 34 ms is explained by reading only.
An overload alone, a cold successor and a pause of the source did not reproduce the lead in the simulator.

**Cost.** If the disk of a running target hangs during the transfer, the shard waits for the third replica's campaign or for 260 ms, instead of 65 ms.
