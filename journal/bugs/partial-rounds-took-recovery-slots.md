# Votes of an unavailable shard took the recovery slots of a healthy one

**Found by** a reviewer of [the limit per participant](recovery-starved-by-unavailable-shard.md), and reproduced in a unit test.

**Cause.** Each vote that waits for an unavailable shard asks its other participants every 2 s. At a round trip of 50 ms, 10,000 such votes would keep all 256 slots of such a participant busy (calculated).
They are the oldest, so each sweep served them first.

**Fix.** A round that has to skip a participant uses only half of the slots of the others.

**Test.** `UnavailableParticipantTest.keepsSlotsOfASlowParticipantForVotesThatDoNotWaitForTheOutage`, which fails without the lower limit.

**Cost.** During an outage, a decision that only another participant knows can take longer to be found.
