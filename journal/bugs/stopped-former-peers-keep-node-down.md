# A node stays down if its former peers were drained and stopped

**Found by** an independent tester, as a regression of [the fix for a zone firewall](zone-firewall-prevented-rebuild.md). A later death in that node's zone was not rebuilt.

**Cause.** An emptied node reports back only if a former peer reaches it, or if all of them are down. No leader reports a node without replicas as down.

**Fix.** An exchange from any node counts if each former peer is down or has no replica. `status` also [warns of a running node that is marked as down](drain-blocked-by-running-node.md).

**Test.** `StalledMoveTest.reportsANodeAsUpWhoseFormerPeersWereDrainedAndStopped` fails without the fix.

**Cost.** An empty node behind a firewall can report back once its former peers are drained. A move into it then waits for one rebuild delay, as after its restart.
