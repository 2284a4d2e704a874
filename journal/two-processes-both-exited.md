# Two processes with one node id both exited

**Found by** a developer, in the simulator. On real processes, a node and its clone each reached one peer, and then only the other. Both exited with code 8 in 2 of 4 runs.

**Cause.** Each was admitted by the shards of one leader, and then replaced the other in the remaining shards. A replacement in any shard ends a process.

**Fix.** The tokens of one process share their upper 16 bits. A recovering replica records the prefix of the admission that it is about to replace. A process that is
replaced by such a predecessor, and has the higher prefix, restarts from its files instead of exiting. The quorum rules are unchanged: the restarted node
has new tokens, and votes only after new admissions.

**Test.** `DiskIdentityTest.keepsOneOfTwoProcessesAfterAPartition`, which was expected to fail. In 6 real runs with the fix, exactly one process exited; in 4 of them the other restarted.

**Cost and limit.** Two replicas of one process differ in 48 random bits instead of 64; those of two processes still differ in 64. Both processes still exit if their prefixes are equal
(1 in 65,536), or if a unanimous election admitted the one with the higher prefix before it saw the other's admission.
`ProcessIdentityTest` shows the first case, as an expected failure.
