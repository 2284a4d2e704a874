# An idle cluster prepared for a crash only after seconds

**Found by** an independent tester, on real processes. A zone of an idle cluster became silent, and a node of another zone was killed 1.3 s later. Its shards waited for an operator, although the manual covers a crash after 1 s.

**Cause.** Timeouts count ticks, and an idle loop ticks every 500 ms. The delay of 500 ms before a promise began only after that timeout.

**Fix.** An idle loop returns to short ticks as soon as a ping is overdue by the minimum election timeout. The delay counts from the last ping.

**Rejected.** A check in the idle ticks alone needs no timer, but can take over 1 s.

**Cost.** One more timer per idle tick, and no traffic. A late ping keeps the loop and its peers active for a second.

**Test.** `RestartDuringOutageTest.servesAfterACrashOneSecondIntoAnOutageOfAnIdleCluster`, in five phases of the ticks.
