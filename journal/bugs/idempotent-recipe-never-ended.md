# The recipe for idempotent requests never ended through a drained node

**Found by** an independent tester. After one definite failure, each repetition was unsettled for all of 60 s, on a healthy cluster.

**Cause.** The recipe connects for each call, so only the [logged time](fence-order-from-cluster-time.md) of the first map shows that a fence is earlier. A node learns that time from its data replicas, and this one had none.

**Fix.** If the first map may have come from such a node, `connect` also asks a random node with data replicas. Spreading the time to all nodes was rejected: it needs a periodic message, and a finalized format.

**Test.** `DrainedSeedTest`.

**Cost.** Only in a cluster with a node without data replicas: one more round trip in `connect`, or 500 ms if that node is dead.
