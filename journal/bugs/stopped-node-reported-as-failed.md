# A benchmark's rolling restart reported the node that it had stopped as failed

**Found by** `.ci/run` on 2 busy cores, in `MembershipUnderLoadTest`.

**Symptom.** `bench --fault membership` ended with "node6 exited with code 0" during "restarting node6".

**Cause.** Between the stop and the start of a node, the benchmark polls until all shards have leaders. After each negative poll it checks that no
node has failed, and that check counted a requested exit. The first poll is usually positive.

**Fix.** `NodeProcess.stop` discards a process that exited with code 0. A kill, an unrequested exit and an error during the stop still count.

**Test.** `LocalClusterTest`.

**Cost.** None.
