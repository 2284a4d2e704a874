# A drain never ended if the zone's other node was down

**Found by** an independent tester. `node drain` printed "7, of which 0 are moving" indefinitely, and `node wait` blocked too.

**Cause.** The check of a drain counted nodes that are down as targets, which the planner does not use.

**Fix.** The metadata shard counts only nodes that are up. The command runs the same check without the unreachable nodes, because the map marks a node as down only
after the rebuild delay. If the last target fails during a drain, the progress line names that cause.

**Tests.** `PlacementPlannerTest.refusesDrainWhileTheOtherNodeOfTheZoneIsDown` and `removesRebuiltNodeWhileAnotherIsDown`.
