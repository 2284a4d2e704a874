# A failover waited 6 s for the cluster time

**Found by** an independent tester. Without a reference since their restart, the nodes of a healthy shard took 6,134 ms for a failover.

**Cause.** Only a leader started the timeout after which a node continues without the reference. Each new leader waited again.

**Fix.** A node whose timeout has ended reports its time as current, so its peers adopt it with their next sample. The script's gap is now 66 ms.
Starting the timeout with the process would have let a node that was started early skip the wait for a starting reference.

**Test.** `ClusterTimeTest.failsOverWithoutASecondWaitForTheTime`.

**Cost.** A group that starts later serves at once from that time, unsynchronized, and does not wait for a starting reference.
