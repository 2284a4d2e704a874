# A backup through a proxy of 0.3.0 lost the expiry times

**Found by** an independent tester. The backup printed `COMPLETE`, and its restored holds were permanent.

**Cause.** That proxy limits the connection to format 6, whose rows have no expiry time. The session saw only that the cluster's format was 7.

**Fix.** A session records any reply in a format below the active one. A backup or an export then exits before it stores the page.

**Tests.** `RollingUpgradeTest.reportsRepliesInTheEarlierFormatOnlyAfterTheFinalization` and `InterruptionTest.storesNoRowThatMayLackItsExpiryTime`.

**Cost.** After the finalization, these commands need an upgraded proxy also if no row expires. An application's reads through the old proxy still lack `expiryTime`.
