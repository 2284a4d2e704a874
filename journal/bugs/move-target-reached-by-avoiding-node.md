# A drain waited if only a node that avoids leadership reached its target

**Found by** a developer, as a limit of [an earlier fix](move-target-behind-broken-link.md).

**Cause.** A leader did not know which replica reaches the target. So it transferred only to nodes without a higher rank, since others would return the leadership at once.

**Fix.** During a drain or rebuild, the flag in `TransferAck` tells whether the successor reaches the target, instead of whether its cache is warm. The leader asks one replica per second,
the lowest rank first. The same flag keeps the leadership from returning. A leader that does not reach the target itself yields to a lower rank in any case.
A dead target no longer causes a transfer every 5 s.

The source is not asked, since a target that only it reaches would be no usable replica. Such a target [stays down](zone-firewall-prevented-rebuild.md) after the rebuild delay.

**Tests.** `MembershipTest.finishesADrainWhoseTargetOnlyNodesThatShouldNotLeadReach`, which was expected to fail, and `BrokenLinkDrainTest.keepsItsLeadersWhileTheTargetIsDead`.

**Cost.** Such a transfer does not wait for a warm cache. An elected node that avoids leadership leads for 5 s longer if the target is dead. The encoding of the frame is unchanged.
