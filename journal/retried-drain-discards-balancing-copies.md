# The retry of a drain discards balancing copies

**Found by** an independent tester, in one run, as a regression of `50fae5e5`. A drain's target lacked space, and its retry cancelled two other copies at 392 of 671 MiB.

**Cause.** `MovePlanner.preemptBalancingMoves` runs whenever the target's refusal expires.

**Open.** No fix was tried; a target that has refused could lose the right to preempt. The preemption stays, because a blocked rebuild is worse than a late balancing move.

**Test.** `StalledMoveTest.keepsBalancingMovesBesideADrainWhoseTargetLacksSpace` is expected to fail.
