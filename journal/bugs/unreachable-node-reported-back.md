# A node that nobody could reach kept its replicas

**Found by** an independent tester, whose firewall dropped the inbound packets to one node's port. After 9 rebuild delays no replica had moved, and the shards tolerated no failure.

**Cause.** The node learned that it was down, and reported back, over its outbound connections. That took at most 1.2 s of the [3 s](broken-link-moves-replicas.md) in which its replicas stay.

**Fix.** A node reports back only within 15 s of its start, or of a map exchange that another node has opened. The epoch that marks it as down makes up to three nodes
open one. With a rebuild delay of 10 s, the tester's cluster was healthy after 34 s.

Requiring a responsive peer was rejected: the lower id opens the connections, so the node still reaches all higher ones, and after the rebuild it has no peer.

**Test.** `MembershipTest.rebuildsTheReplicasOfANodeWithOnlyOutboundConnections`; both cases fail without the fix.

A reader of the fix saw that a node can connect to another name of itself. Such an exchange does not count (`MapGossipTest.ignoresAnExchangeWithTheNodeItself`).

**Cost.** After a partition that outlasted the rebuild delay, a node may stay down until the next exchange, on average for 5 s.

Another tester's firewall [admitted one node](zone-firewall-prevented-rebuild.md), which defeated this fix.
