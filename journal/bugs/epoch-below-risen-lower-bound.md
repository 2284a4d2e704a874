# A new epoch started one message delay below a node

**Found by** the simulator's comparison of all bounds, in one of 650 seeds. A lower bound was 372 µs above the upper bound of the reference, and both nodes were synchronized. The seed showed no wrong order of commits.

**Cause.** After a restart of all nodes, one node's timeout ended between the reference's survey and its start, and that node continued from the wall clocks, 21 s ahead.
The reference then started at its own lower bound, which it had adopted from that node through two messages.

**Fix.** A reference without an upper bound starts the survey's margin of 250 ms above a lower bound that is current.

**Test.** `TimeReferenceTest.startsAboveAPeerWhoseLowerBoundHasRisenSinceTheSurvey`.

**Cost.** Such a start leads by 250 ms, like any other after a survey.
