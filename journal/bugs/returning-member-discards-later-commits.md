# A returning member erased commits from after a confirmation

**Found by** an independent tester, on real processes. Node 1 was rolled back and confirmed beside the stale node 3, and they committed a booking. Node 2 returned with its disk and
won an election. The booking was gone, its outcome changed to aborted, and the lost commits reappeared. With equal terms and indexes in both logs, two nodes stopped on a broken invariant.

**Cause.** The confirmed shard reused the terms that the rollback had erased, so the discarded log could end with a higher or an equal one.

**Fix.** A confirmation starts a [history](../history-numbers.md) whose terms exceed all earlier ones. That file has the cost.

**Test.** `ConfirmationHistoryTest`, and each seed of `DataLossScenario`. The tester's script lost the booking before the fix, and keeps it now.
