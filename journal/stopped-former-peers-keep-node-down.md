# A node stays down if its former peers were drained and stopped

**Found by** an independent tester, as a regression of [the fix for a zone firewall](zone-firewall-prevented-rebuild.md). A later death in that node's zone was not rebuilt.

**Cause.** An emptied node reports back only if a former peer reaches it, or if all of them are down. No leader reports a node without replicas as down.

**Open.** No fix was tried; former peers without replicas could leave `MapGossip.peerIds`. The earlier fix stays, because its bug took one fault, and this one takes a fault and two drains.

**Test.** `StalledMoveTest.reportsANodeAsUpWhoseFormerPeersWereDrainedAndStopped` is expected to fail. It passes if the peers keep running.
