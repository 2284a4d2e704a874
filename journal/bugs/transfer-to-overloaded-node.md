# Planned transfers added shards to an overloaded node

**Found by** `OverloadTest`, once it ran on more seeds of a settled cluster.

**Symptom.** One node of 12 was saturated, and all network delays varied. In 4 of 32 runs it received a second leadership, and the goodput fell below 85%.

**Cause.** A node's health deliberately ignores its load, so a saturated node could be the healthiest successor.

**Fix.** `NodeHealth` reports whether a loop has throttled within 2 s. Such a node receives only the shards that prefer it, and those of nodes that must not lead.
The goodput was then missed in 1 of 48 runs, whose transfer had been decided from a view that was older than the saturation.
So a leader also checks the latest ping of its successor until the transfer begins. None of 32 runs then gave the node a second leadership.

**Tests.** `OverloadTest.refusesOnlyExcessOfOneSaturatedEndpoint`, `LeaderSelectionTest.skipsSaturatedNodeUnlessItIsPreferredOrTheOnlyOneToLead`. The former fails without the check of the latest ping, and the latter without the flag.

**Cost.** A ping has one more byte. While all nodes are overloaded, an unhealthy preferred leader keeps its shards unless it is slow enough for an immediate transfer.
