# A follower had no budget for undecided votes

**Found by** a reader of the code, and shown in the simulator: a node with one loop held 305 votes of 16 leading loops, 12 times its own budget.

**Cause.** Only leaders had a budget, from their own memory. During another shard's outage, a follower stores the votes of all its leaders, so
a small node beside large ones could exhaust its heap.

**Fix.** Each ping tells a peer its equal share of the follower's memory, which is four budgets of a leader in total. A leader uses the lowest share,
if that is below its own budget.

**Test.** `FollowerVoteBudgetTest`, which fails without the fix. It was not run on real processes.

**Cost.** Up to 4 bytes per ping. A loop with more than four peer loops, or with less memory, makes its leaders probe their participants sooner.

**Limit.** Votes count for their present leader. A loop that loses a leadership can therefore fill its budget again in its other shards.
