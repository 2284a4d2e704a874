# A clock jump before the first sample extended a logged time

**Found by** a reviewer in the code, and reproduced in a unit test. A loop read a logged time from its disk, and its monotonic clock jumped 25 hours before any peer had answered.
Its cluster time was then 22 hours ahead, and a leader would have logged that for all shards.

**Cause.** `PeerBoundedClock` had no limit until its first reading.

**Fix.** The start counts as a reading, so the clock stops 2 s after it.

**Test.** `ClusterClockTest.extendsNoLoggedTimeByJumpBeforeFirstSample`, which failed before the fix.

A jump of most clocks by 45 s still leaves the cluster time ahead for 6 minutes, because a logged time cannot go back. `ClockErrorTest.commitsInOrderUntilTheClocksHaveMadeUpAJumpOfMostOfThem`
shows that commits succeed in order meanwhile, and that the lead ends.

**Cost.** None: such a loop already refused requests.
