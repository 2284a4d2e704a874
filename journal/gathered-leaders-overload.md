# Leaders on one node could not serve a burst

**Found by** a review of the fault tests, in the simulator.

**Symptom.** After 25 idle seconds, one node led all shards of its group. A burst then committed 550/s instead of 1,600/s for 4 s. With saturated
replication links the leaders never spread. The scripted tests hid this, because their settings kept the preferred leaders.

**Cause.** `LeaderSelection` gathered the leaders of equally healthy nodes, and spread them only after an average of the busy time had risen.

**Fix.** The gathering and the saturation estimate are deleted. A shard stays with its preferred leader unless that node is clearly less healthy.
The scripted tests use the production settings, and the overload tests start after 25 idle seconds.

**Tests.** `LeadershipPolicyTest.servesLoadStepThatWouldSaturateOneNode`, `OverloadTest`.

**Cost.** A commit waits for more nodes, so its tail is longer where all hosts have short stalls. On 30 servers, the commit p99 was 41 ms with gathered leaders
and 83.5 ms with `5712d50`, which has preferred leaders only. The present policy was not measured there. In the simulator, with CPU steal on one node at a time, its p90 is 15 ms against 23 ms with preferred leaders.
Pings lose two fields. If two of three nodes are unhealthy, the third still leads all shards, also under overload.
