# A fixed concurrency of reads was shed after a node's pause

**Found by** an independent tester, on real processes, with [the early failures of reads](short-outage-fails-concurrent-reads.md).

**Symptom.** A session ran 25,000 read transactions at a time. After a pause of the node for 4 s, it refused over half of its calls until the load ended, in some runs.

**Cause.** An attempt counted as idle until its commit, even while it waited for a read, and so left the backlog after 500 ms. In a trace with 20,000 calls, the backlog fell to 6,359
during the pause. Its return counted as growth. The successors of the refused calls then kept the shedding active. It also occurs far below 131,072 pending requests.

**Attempt (`65a8ff9f`), reverted.** An attempt with a pending read did not count as idle. No call was refused as overloaded in 5 runs. Before, 2 of 10 such runs shed.
But reads that kept arriving for an unavailable shard then counted as growth. An independent tester's session refused about 90% of its calls for healthy shards, also after
the outage, and none without the change.

**Open.** `AdmissionTest.refusesNothingOfFixedConcurrencyWhoseReadsWaitedForAPausedNode` is expected to fail.
