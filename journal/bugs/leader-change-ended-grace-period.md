# A new metadata leader moved replicas off a running node

**Found by** an independent tester, as a lead. On six processes with one broken link, the metadata leader was stopped as it marked a node as down.
Its successor started two rebuilds 0.2 s later, and the node reported back after 0.7 s.

**Cause.** Only the leader's memory held the [3 s](broken-link-moves-replicas.md) in which a node may report back.

**Fix.** A new leader starts them for each node that is down.

**Test.** `MapEditorTest.keepsTheGracePeriodAcrossALeaderChange` fails without the fix.

**Cost.** No further move of a rebuild starts for 3 s after a change of the metadata leader.
