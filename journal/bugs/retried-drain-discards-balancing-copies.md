# The retry of a drain discards balancing copies

**Found by** an independent tester, in one run, as a regression of `50fae5e5`. A drain's target lacked space, and its retry cancelled two other copies at 392 of 671 MiB.

**Cause.** `MovePlanner.preemptBalancingMoves` runs whenever the target's refusal expires.

**Fix.** The metadata leader remembers the nodes that have refused replicas since the last `node drain` or `node remove`. A drain into one of them cancels no balancing move, and takes the next free slot.
A rebuild still cancels them on each retry, because a missing replica is worse than a late balancing move.

**Test.** `StalledMoveTest.keepsBalancingMovesBesideADrainWhoseTargetLacksSpace` fails without the fix. It sent one refusal, to a metadata leader that then handed over its leadership; it now repeats the refusal every 2 s, as a node does.
Two more cases show that a repeated drain request and a rebuild still cancel balancing moves.

**Cost.** After its target has gained space, a drain can wait for running balancing copies, unless the command is repeated. A change of the metadata leader between the last refusal and the retry allows one more cancellation
(the expected failure `keepsBalancingMovesIfTheMetadataLeaderChangesAfterARefusal`).
