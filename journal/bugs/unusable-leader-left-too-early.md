# A leader without a state stepped down before its successor had caught up

**Found by** reading the trace of seed 8004829, which hung for another reason: the vote floor of the only complete voter.

**Cause.** A leader with a damaged or incomplete state stepped down once its first entry was committed. One damaged and one incomplete voter commit it by themselves, so the complete voter got only a round trip of entries per election.

**Fix.** Such a leader stays while a voter that may be complete is catching up, and none holds the term's first entry.

**Test.** `CompleteMajorityTest.leadsWithoutAStateUntilTheCompleteVoterHasCaughtUp`.
