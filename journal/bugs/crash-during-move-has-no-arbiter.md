# A moving replica had no arbiter

**Found by** an independent tester, on real processes. A second node had joined a zone and received replicas. During the outage of another zone their source was killed, and the moving shards waited for an operator.

**Cause.** No member of the shard could be an arbiter, not even a move's target. Moves stay in their zone, so that was its only other node.

**Fix.** A move's target can be the arbiter of its source. Safety never depended on which node that is.

**Wrong guess.** The first fix also allowed the target of a rebuild. In `MembershipTest`, that node crashed together with the witness just after its promotion, and the third member needed a confirmation too.

**Cost.** None.

**Test.** `RestartDuringOutageTest.servesAfterACrashOfTheSourceOfAMove`.
