# A leader whose link lost large packets was never replaced

**Found by** an independent tester, who dropped packets above 1,500 bytes on the link of a leader with an MTU of 9,000. Every read of a row of 2 KB timed out for 30 s, and `status` reported a healthy cluster.

**Cause.** A lost reply blocked the session's connection, and then the follower's relay. Pings, small entries and the [port probe](unreachable-node-leads.md) passed.

**Fix.** The probe that a relay starts has 10 KB. If it fails on all responsive followers, the leader transfers, and gets no shard back until such a probe succeeds.

**Test.** `UnreachableLeaderTest.replacesALeaderWhoseLinkLosesLargePackets`. In the tester's case, 988 of 988 reads succeed after the first 5 s, against 0 of 9.

**Cost.** 10 KB a second for each pair of loops during relays.

**Outbound losses.** At first the probe's reply was small, so it missed a loss in the leader's outbound direction only. The reply now has 10 KB too, and `status` lists a node whose
probe fails on all its peers as silent. `OutboundLossTest` fails without either change. On real processes with an outbound loss, 288 of 289 reads succeed, and `status` says degraded.
