# After one node's clock was corrected, another node refused all requests

**Found by** an independent tester, before a release. A node whose clock was an hour ahead returned with the correct time after 50 s. When a second node then stopped, the third served nothing for 43 s.

**Cause.** `PeerBoundedClock` added up the progress of each peer separately. The step back showed no progress, so that peer confirmed a time 50 s too low, and caught up at 1/8 of real time.

**Fix.** Each reading continues from the highest time that any peer has confirmed. A reading after a step back of 500 ms or more counts as that peer's first.

**Test.** `ClusterClockTest.runsWithOnePeerWhoseClockWasCorrectedWhileItWasDown`, which fails without the fix.

**Cost.** Each step back of a peer lets a fast local clock gain up to 2 s more.
