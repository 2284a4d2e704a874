# An exception in an asyncio `TaskGroup` never settled its request

**Found by** an independent tester, without a fault. One task of a body raised, and the group cancelled another's read. `run_transaction` raised "a read of this transaction was cancelled" instead.
`run_idempotent` ran the body 58 times, and ended with an unknown outcome, as did each repetition.

**Cause.** A cancelled read reset the stream, so the rollback that writes the fence could not be sent. The attempt's failure also replaced the body's exception, although it was its effect.

**Fix.** The stream stays open, and its next request first receives the outstanding response, which may be a `retry`. The exception of a body takes precedence over a cancelled read.
Such an attempt still cannot commit. Sending the rollback at once was rejected: after a `retry`, its `retry_count` would be wrong.

**Test.** `test_raises_the_exception_that_made_a_task_group_cancel_a_read`.

**Cost.** The rollback of an idempotent request waits for the cancelled read.
