# A move to a slow disk never ended

**Found by** an independent tester. With syncs of 500 ms on a new node, two moves ran for 24 rebuild delays, and blocked the rebuild and removal of another node.

**Cause.** A learner was promoted only if it acknowledged a new entry within 4 election timeouts. The target was neither down nor hung, so nothing cancelled the move.

**Fix.** Each late acknowledgement adds 4 election timeouts to that limit. Cancelling the move was rejected, because no move would end while all disks are slow.
A rebuild also [cancels balancing moves](balancing-moves-blocked-drain.md) that block it.

**Test.** `MembershipTest.finishesADrainIntoATargetWithASlowDisk`; both cases fail without the fix.

**Cost.** A node with a slow disk gets its share of replicas. A target that catches up slowly can be promoted with a larger lag, which delays commits if another replica fails.
