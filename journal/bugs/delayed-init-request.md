# A paused node formed the cluster after init had timed out

**Found by** an independent tester. The first node was paused while `init` waited, and formed the cluster when it resumed, long after `init` had exited.

**Cause.** The authorization lasted for 2 s from the moment at which the node read the request, which had waited in its socket.

**Fix.** Each reply carries the node's monotonic clock, the request echoes it, and the 2 s count from there.

**Test.** `FormationTest.formsNothingFromARequestThatWaitedForAPausedFounder`.
