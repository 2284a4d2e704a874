# A follower had no budget for undecided votes

**Found by** a reader of the code, and shown in the simulator: a node with one loop held 305 votes of 16 leading loops, 12 times its own budget.

**Cause.** Only leaders had a budget, from their own memory. During another shard's outage, a follower stores the votes of all its leaders, so
a small node beside large ones could exhaust its heap.

**Fix.** Each ping tells a peer its equal share of the follower's memory, which is four budgets of a leader in total. A leader uses the lowest share,
if that is below its own budget.

**Test.** `FollowerVoteBudgetTest`, which fails without the fix. It was not run on real processes.

**Cost.** Up to 4 bytes per ping. A loop with more than four peer loops, or with less memory, makes its leaders probe their participants sooner.

## Changes of leadership

Votes counted only for their present leader, so a loop that had lost a shard could fill its budget again in its others. In the simulator, 30 pauses of random loops raised a follower from 105 votes to 164, and 40 to 181.

**Fix.** In each tick, a loop sums the undecided votes of all its replicas. Above the follower's budget, it gives no budget to any leader, its own included. It then stays at 105 votes.
Keeping the charge of an ended term was rejected: a restart would forget it, and a removed replica would keep it.

An independent tester read that a commit with a TTL subtracted more than its vote had added, which would have disabled this bound. That is fixed too.

**Tests.** `FollowerVoteBudgetTest.boundsTheVotesWhileLeadershipsMove` and `ShardExpiryTest.releasesExactlyTheBytesOfAnExpiringVote`.

**Cost.** One addition per applied vote and decision.
