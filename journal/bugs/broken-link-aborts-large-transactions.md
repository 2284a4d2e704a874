# One broken link between two leaders aborted large transactions

**Found by** an independent tester, before a release. 7 of 9 transactions of 16 MB failed after 8 to 10 s, although every shard served.

**Cause.** A vote [beyond the budget](undecided-budget-per-shard.md) needs a reply of each other participant, and the probe did not cross the broken link.

**Fix.** A follower [relays](broken-link-stops-recovery.md) the probe. The same run then committed 9 of 9.

**Test.** `BrokenLinkTest.commitsAVoteAboveTheBudgetOfUndecidedVotes`, which fails without the fix.

**Cost.** That of the relay.
