# A member had no arbiter once its zone's spare node received a rebuild

**Found by** an independent tester, from the code, and reproduced in the simulator. Three zones had two nodes each, one zone was lost, and the operator removed its member. The replica was rebuilt
on the spare node of another zone. After a crash of that zone's voter during the copy, the shard waited for a confirmation.

**Cause.** Only the target of a member's own move could be its arbiter, and the zone had no further node.

**Fix.** The target of another move can be the arbiter too, if it is in the member's zone and the witness is not. An [earlier attempt](crash-during-move-has-no-arbiter.md) allowed any target, which could crash together with the witness.
Here that takes a failure in two zones, as with any other arbiter.

**Test.** `RestartDuringOutageTest.servesAfterACrashBesideTheTargetOfARebuild`. It was not run on real processes.

**Cost.** None.
