# A participant stayed silent long after its outage

**Found by** an independent tester, from the code.

**Cause.** Only a reply ended a participant's silence. If its last request had timed out, the next prepare above the budget was rejected without a wait, however much later.

**Fix.** A request that follows a pause of 250 ms starts a new period of silence. The prepare waits for that probe, so the budget still holds.

**Test.** `UnavailableParticipantTest.forgetsTheSilenceOfAParticipantThatIsNoLongerAsked`, which fails without the fix.
