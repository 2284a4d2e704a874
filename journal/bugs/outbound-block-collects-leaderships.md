# A node without outbound connections collected all leaderships

**Found by** an independent tester, as a regression of [the port probe](unreachable-node-leads.md). Node 3 had `--avoid-leadership` and could not connect to its peers. After one restart of node 2, it led all 7 shards permanently.

**Cause.** A failed probe does not show which side has the firewall. While node 2 was away, node 1 yielded to the single report of node 3, which then found no successor.

**Fix.** A peer's port counts as blocked only while that peer sends `BlockedPortConfirmation`, which it does if all responsive replicas of a shard report it.
A single report does not count if its sender has a worse leader rank.

**Cost.** One more peer frame, sent only during the fault. Two cases with two faults remain:

- While a third replica is down, a node without outbound connections and of equal rank leads all shards. They serve, and it returns them afterwards.
- A node with a blocked port keeps its leaderships if the only other running replica drains or avoids leadership, as it did before the probe.
  Clients cannot reach those shards (the expected failure `replacesABlockedLeaderWithAPeerThatAvoidsLeadership`).

**Test.** `UnreachableLeaderTest.returnsTheLeadershipsOfANodeWithoutOutboundConnections`.
