# A node that accepts no connection receives leaderships

**Found by** an independent tester, who restarted node 1 of 3 behind a firewall rule on its port. It led 3 of 7 shards again, and they stopped serving until it was killed.

**Cause.** The lowest endpoint opens all its replication connections, so its peers find it healthy. Clients and relays need a connection to its port.

**Fix.** `PortProbe` sends a request to a peer that has opened the control connection, and to a leader for which a relay is requested. After two unanswered
attempts (1 s and 2 s) while pings arrive, the port counts as blocked until an attempt succeeds. Such a peer gets no planned transfer, and none from a leader that is only slow.
It also receives `PortProbeFailure` in every tick. A leader that receives this from all responsive followers transfers at once, which covers elections and a leader in office.

Only a failed probe changes a decision, and a node never returns a leadership to a peer that it reports, so leaders come to rest even if every port is blocked.
Periodic probes were rejected for their idle traffic, and relays on the replication connection for the size of the change.

**Cost.**

- One short connection and one cluster map for each new pair of loops, and at most one per second during relays. Throughput was not measured.
- A new peer frame, which is sent only during the fault.
- The shards of a leader in office are unavailable for 3.2 s after the first relay (simulator).
- It caused [a regression](outbound-block-collects-leaderships.md), which is fixed.

**Test.** 11 of the 14 cases of `UnreachableLeaderTest` fail without the fix. On real processes, the tester's case passes, and so do a cold start,
`SIGSTOP`, `SIGKILL` and `SIGTERM` of another node while the port of node 1 is blocked. Seeds 1 to 1,500 pass.

A third tester showed that the blocked node need not lead already. When the third replica stops, a leader that avoids leadership transfers its shards to it.
That came with the confirmation by the peer, which stays because it repairs a case with one fault.
