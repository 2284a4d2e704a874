# One dead shard, or large values, stopped a feed's consumer

**Found by** independent testers.

| Trigger | Effect |
|---|---|
| One shard is unavailable for longer than the retention | The changes of the others expired, which ended a continuous backup |
| Values of 4 MB on many shards | A call requested up to 64 MB at once, and never ended on a slow link. The gateway charged 1 MiB for it, and exhausted its heap |

**Cause.** `ChangesCall` failed as a whole, and each of its 16 requests could return one record of any size.

**Fix.** Once a position has advanced, a call ends without the shards that the router knows as unavailable, or that time out. Only one pending request may exceed its share of the page; the others get an empty page, and take turns.
A shard with a backlog is read again within the call, so one busy shard among hundreds gets more than a sixteenth of it. The gateway charges the largest possible page.

A second tester found that this helped only with a backlog: a caught-up consumer waited for the dead shard until its timeout. A waiting call now reads the other shards again every 250 ms.
The first version also gave the first shard the large request blindly, and waited for it even if it was dead.

**Tests.** `ChangeFeedTest.returnsAChangeThatArrivesWhileItWaitsForAnotherShard`, `ChangeFeedTest.deliversTheChangesOfOtherShardsWhileOneDoesNotAnswer`, `boundsPagesOfTheLargestValues` and `fillsAPageFromOneBusyShard`; `ReadChangesBudgetTest`.

**Cost.** A large value takes one more round trip, and such values are read one at a time. The gateway admits a sixth as many concurrent `ReadChanges` calls. The bound needs format 7.
