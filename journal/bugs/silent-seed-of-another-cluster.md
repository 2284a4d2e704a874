# A client committed to a second cluster

An independent tester listed two clusters, paused the first, and got an acknowledged commit in the second.

**Cause.** After 500 ms, the comparison of the seeds counted every silent one as agreeing.

**Fix.** A silent seed is harmless if the map lists its address. Otherwise it may be another name of a member that does not answer at its advertised address either, which the
client now checks, or one of the removed nodes. The other silent seeds must be fewer than the agreeing ones. If not, `connect` keeps asking them, and fails at its timeout.

Waiting for all unknown seeds was rejected: one dead machine would stop all clients that list nodes by other names. A seed that refuses the connection still costs nothing, since it
cannot be told from a stale address. Only `cluster-id` excludes that case, and a majority of seeds of the wrong cluster.

**Cost.** Two seeds of which one is a silent proxy, or a silent machine that never was a member, no longer connect without `cluster-id`.

**Tests.** `ClusterIdTest.refusesToChooseBetweenTwoClustersWhileOneIsSilent`, and the two tests after it.

[A later fix](silent-seed-beside-a-missing-node.md) narrows which seeds count as members or removed nodes.
