# Finished reads exhausted the heap of the gateway

**Found by** an independent tester. With a heap of 1 GiB, 600 concurrent reads of 4 MiB ended the gateway.

**Cause.** `OpenCalls` removed completed futures in batches. Until then they referenced their values, which the gateway had already released from its budget. Every Java session did the same.

**Fix.** A future is removed at its completion.

**Test.** `CallRetentionTest.releasesTheResultOfAFinishedCall`.

**Cost.** One callback and one set entry per call; not measured.
