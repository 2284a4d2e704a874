# One disk's shortage erased feeds and pins on all replicas

**Found by** an independent tester. Another program left 100 MiB free on one follower's volume for 1.5 s. A feed with a retention of 30 days then kept 40 s on all three replicas, and its consumer got `FEED_EXPIRED`.

**Cause.** A leader obeyed one report of any node, including the target of a move.

**Fix.** `SpaceQuorum` passes a report on only if the voters with space are [no quorum](../pins-and-disk-space.md#a-minority).

**Tests.** `ChangeFeedTest.keepsAllChangesWhileOneDiskIsAlmostFull`, and the first three cases of `PinDiskSpaceTest`. Five cases that made one node short now make two.

**Cost.** A pin or a feed can outgrow one small disk, whose replicas then [fall behind](pin-filled-one-disk.md). `status` names it from twice its reserve on.

**Later.** A second tester showed that two shortages of 1.5 s, 2 s apart, counted as one of a majority, because a report counts for 5 s. A node now counts only if it has reported between two reports of
the other. `ChangeFeedTest.keepsAllChangesAfterTwoShortagesThatDoNotOverlap` shows it.
