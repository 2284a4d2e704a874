# A move waited forever for a target with a hung or full disk

**Found by** a reader of the code, and shown in the simulator.

**Cause.** A move was cancelled only if its target was down or draining. A node whose disk hangs or lacks space still answers its peers, so a
rebuild or a drain waited although another node could take the replica.

**Fix.** A loop that has refused a copy for lack of space, or has completed no write for the rebuild delay, sends `RefuseReplicas` to the metadata shard
every 2 s. For 8 s after each, the planner cancels the moves to that node and starts none. The delay after a copy that did not fit now belongs to the loop,
so that it outlasts the cancelled move.

**Tests.** `MembershipTest.cancelsMoveToTargetWithHungDisk` and `RebuildDiskSpaceTest.selectsAnotherTargetThatHasSpace`, which were expected to fail;
`selectsAnotherTargetAfterTheDiskOfTheFirstHangs` and `RefusingNodeTest`.

**Cost.** A new request type. The map does not store a refusal, so a new metadata leader may start one move that it cancels within seconds.
