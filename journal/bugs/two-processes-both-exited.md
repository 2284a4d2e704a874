# Two processes with one node id both exit

**Found by** a developer, in the simulator. On real processes, a node and its clone each reached one peer, and then only the other. Both exited with code 8 in 2 of 4 runs.

**Cause.** Each was admitted by the shards of one leader, and then replaced the other in the remaining shards. A replacement in any shard ends a process.

**Attempt (`58746584`), reverted.** The tokens of one process shared their upper 16 bits. A recovering replica recorded the prefix of the admission that it was about to replace.
A process that such a predecessor replaced, and that had the higher prefix, restarted instead of exiting. In 6 real runs, exactly one process exited.

An independent tester showed that a replaced clone which had replaced nobody restarted too, in 3 of 6 rounds. It then locked the real node out at that node's next restart.
Both processes also still exited once, when the peers restarted during the partition. A hidden clone is worse than two exits that name their cause.

**Two later options, reasoned and not built.** A process could restart only if its log shows that it has replaced its successor elsewhere. But that entry may not have reached it, so both still exit,
or may be overwritten, which hides a clone again. A restarted process could also exit unless it is admitted soon. But a resumed machine would then evict a successor that is cut off at that time.

**Open.** `DiskIdentityTest.keepsOneOfTwoProcessesAfterAPartition` is expected to fail.
