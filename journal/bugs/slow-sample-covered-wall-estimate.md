# A slow sample synchronized a node whose time came from leading wall clocks

**Found by** the simulator: seed 95008565 on `fe8b5736`, one of 10,000. All running nodes were synchronized, and their bounds crossed by 246 ms.

**Cause.** Three nodes had restarted while they were cut off, and [continued from wall clocks](restarted-group-lagged.md) that led by 250 ms. One of their queries then reached the reference after about 350 ms.
That delay raised the sample's upper bound above the wrong lower bound, so the node took the lease and passed it on. A host that was cut off still had a lease of the true time.
The two leased epochs and the confirmations, which the first report suspected, were harmless.

**Fix.** A node that serves without an epoch takes a lease only from a sample whose *lower* bound is as high as its own. Until then it uses the upper bound as in holdover, under the epoch 0, so that no reference continues from it.
Its queries meanwhile disprove the leases, and the reference steps. Peers' lower bounds can be newer than each sample, so that state ends 6 s after the first bound, like a dispute.

Ignoring such a sample would leave a node with correct wall clocks and a distant source without any upper bound. Wall clocks that lag by more than the reply's delay cause no wait.

**Not covered.** The rule is skipped by a node that restarts once more with that time in its log and has not served yet, by one that has meanwhile adopted a bound in holdover, and after those 6 s.
Each of them still needs a query that is delayed by more than the lead. Applying the rule to each start would delay the lease after ordinary restarts.

**Test.** `ClusterClockTest.takesNoLeaseFromASlowSampleAfterContinuingFromLeadingWallClocks`. With this fix alone, the seed reaches the same slow sample, and passes.
