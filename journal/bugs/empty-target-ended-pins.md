# The empty target of a move ended its shard's pins

**Found by** an independent tester. A node with 100 MiB free joined, and refused all copies. A pin on the three other nodes still ended.

**Cause.** A node below its reserve reported that to the shard of each replica, also of one that held nothing.

**Fix.** The target of a move reports only once it has applied an entry or a snapshot.

**Test.** `PinDiskSpaceTest.keepsAPinWhenOnlyTheEmptyTargetOfAMoveIsLowOnSpace`, which fails without the fix.

**Cost.** None was measured.
