# No member campaigned beside a raised vote floor

**Found by** a new seed of the simulator. Two incomplete members had the longest log. The complete one lagged, and had promised to vote for no log from before the last term. After a restart of all three, the shard never had a leader.

**Cause.** An incomplete member campaigns only after it has refused a candidate. The complete one sent no request, since its floor excluded its own log.

**Fix.** It sends pre-votes nevertheless, and ignores their result. The refusals start the others' campaigns.

**Cost.** One pre-vote per election timeout from such a member.

**Test.** `StatelessLeaderTest.campaignsBesideACompleteMemberBelowItsVoteFloor`.
