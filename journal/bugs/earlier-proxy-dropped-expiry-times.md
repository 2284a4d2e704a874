# A backup through a proxy of 0.3.0 lost the expiry times

**Found by** an independent tester. The backup printed `COMPLETE`, and its restored holds were permanent.

**Cause.** That proxy limits the connection to format 6, whose rows have no expiry time. The session saw only that the cluster's format was 7.

**Fix.** A session records any reply in a format below the active one. A backup or an export then exits before it stores the page.

**Tests.** `RollingUpgradeTest.reportsRepliesInTheEarlierFormatOnlyAfterTheFinalization` and `InterruptionTest.storesNoRowThatMayLackItsExpiryTime`.

**Cost.** After the finalization, these commands need an upgraded proxy also if no row expires. An application's reads through the old proxy still lack `expiryTime`.

## A gap in that fix

**Found by** another independent tester. A continuous backup was paused across the finalization and a write with an expiry time. It stored the row as a permanent one, and only then exited.

**Cause.** The session compared the reply with its own map, which it fetches up to a second after a reply has reported a later epoch.

**Fix.** `ReplyFormatTracker` keeps a reply of the earlier format unconfirmed until the session has a map of that reply's epoch. The tools discard a page meanwhile, and read it again. The same two tests cover that.
Refusing every old proxy would be simpler, but the manual allows upgrades in any order.

**Limit.** The rule trusts the epoch of the replying node. A leader that has an expiring row but not yet the finalized map would pass it.
