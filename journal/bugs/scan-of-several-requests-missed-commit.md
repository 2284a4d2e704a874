# A scan of several requests missed an acknowledged commit

**Found by** an independent tester, with a partition, a clock skew of 2 s and a lost decision. One scan of 301 rows of 3,000 bytes returned an old value. No release has this fault.

**Cause.** [An earlier fix](scan-waited-beyond-its-page.md) returned a page without waiting for a stalled writer beyond it, also if only its size had ended the page.
The client read the next page at the same version, and the writer's commit lay above that.

**First attempt** (`3e63d633`). A page omitted a writer only if it had all rows of the call. A second tester read another path from the code, and the simulator confirmed it:
a concurrent read raises the transaction's view, a row is deleted at that version, and the repeated scan reaches the writer's key.

**Fix.** A page that selects the version omits no writer, as in `54dd0cf3`. Repeating a grown scan at the latest version was rejected: two scans of busy queues could raise each other's version without end.

**Tests.** `BlockedReadTest.includesAcknowledgedCommitInAScanOfSeveralRequests` and `includesAcknowledgedCommitInAScanThatGrowsAtAHigherVersion`. Each misses the row without the fix.

**Second fix.** That left the earlier fault open, except for snapshots. A page that selects the version now omits a stalled writer under three conditions, and its reply says so.

| Use of the version beyond the page | Guard |
|---|---|
| The next request of the same call | The page has all rows of a request for fewer than the maximum, so the call ends with it |
| A repetition at a higher view | It takes the latest version. Only pages that have omitted a writer do, and each has waited 1 s, so busy queues cannot raise each other's version |
| Later reads of a snapshot | The leader has the cluster time, on which those rely for all other keys too |

`scansFreshPageThatEndsBeforeHeldKey` passes.
