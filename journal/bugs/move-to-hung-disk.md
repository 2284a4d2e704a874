# A move to a node with a hung disk never ends (open)

**Found by** a reviewer, from the code, and reproduced in the simulator.

**Cause.** `HealthReporter` marks only a silent node as down, and only that cancels a move. A node whose disk hangs after it has created the replica
still answers pings.

**Not attempted.** A node reports itself as up whenever the map says otherwise, so a fix needs the state of all its disks in that decision too.

**Test.** `MembershipTest.cancelsMoveToTargetWithHungDisk` is expected to fail.
