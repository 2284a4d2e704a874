# New leaders resolved the votes of live clients on saturated nodes

**Found by** a developer, as a failure of [`SaturatedNodesTest`](../two-terabytes.md#recoveries-prolong-an-overload) on about one seed in four.

**Cause.** Each failing seed had elections. A new leader resolved all inherited votes at once, and its loop had often led no shard, and so knew nothing of the slow commits.
**Wrong guess:** the blocking votes. They were a quarter of the resolutions, and as many on the passing seeds.

**Fix.** Each replica derives from its log how late clients decide (`DecisionLag`). A new leader adds the resulting delay to inherited votes, unless they block a request. Without late decisions, nothing changes.

| Seeds 1 to 16 | Resolutions | Of inherited votes | Commits | Seeds above one per three commits |
|---|---|---|---|---|
| Before | 1,296 | 658 | 5,348 | 6 |
| The age of the inherited votes sets the delay | 464 | 28 | 5,861 | 1 |
| **Late decisions in the log set it** | 568 | 75 | 5,831 | 2 |

The age was rejected: votes are also old after an outage, and their recovery then came seconds late (`UnavailableParticipantTest`).

**Tests.** `InheritedVoteTest.resolvesNoVoteOfALiveClient` scripts the trigger, and fails without the fix.
A case of `ShardRecoveryTest` had required the former rule. Its replacement, `resolvesAnInheritedVoteAtOnceAfterALateDecisionOnlyIfItBlocks`, keeps the limit of 20 ms for a blocking vote.

**Cost.** In a slow cluster, an inherited vote that blocks nothing is resolved up to 3 s later.

**Open.** Seed 5 has 28 elections in 4 s, and most of its resolved votes are 2 to 4 s old. The expected failure remains for those elections.
