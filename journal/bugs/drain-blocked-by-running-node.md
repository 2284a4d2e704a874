# No command named the running node that blocked a drain

**Found by** a developer, on four processes, as a consequence of [the fix for a zone firewall](zone-firewall-prevented-rebuild.md). Only the source of a drain reached its only target.
After the rebuild delay, `node drain` advised to restart a node that is down, while `node list` showed all nodes as up, and `status` had no warning about the target.

**Cause.** The wait is right, because the remaining replicas could not replicate to the target. But the commands showed the map's down mark only for a node that they did not reach,
and the warnings about broken links ended with the cancelled moves.

**Fix.** `status` has the warning `running_node_down`, and `node drain` and `node remove` name such a node in their cause.

**Tests.** `NodeChangeTest.namesARunningTargetThatIsMarkedAsDown` and `StatusTextTest.warnsOfARunningNodeThatIsMarkedAsDown` fail without the fix.
`BrokenLinkDrainTest.isBlockedWithACauseWhileOnlyTheSourceReachesTheTarget` shows that this topology leads to that map, and that the drain ends once one link is repaired.

**Cost.** None was measured. The move rules are unchanged.
