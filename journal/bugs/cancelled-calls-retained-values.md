# Cancelled calls exhausted the heap of the gateway

**Found by** an independent tester. During an outage, callers with a short gRPC deadline sent 1 MiB each, and ended the gateway within 17 s.

**Cause.** The unanswered read of a cancelled attempt stayed in the router until `timeout_ms`, and referenced all writes of the attempt. The budget no longer counted them.

**Fix.** The reads of an ended attempt time out within 50 ms. A snapshot has no such end, so its stream counts in the budget until its read ends.

**Test.** `CallRetentionTest.releasesTheWritesOfACancelledCallWhoseReadHasNoReply`; `GatewayLimitsTest.countsACancelledSnapshotUntilItsReadHasEnded`.
