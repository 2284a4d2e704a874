# The timeout of a chain reported a definite failure after commits

**Found by** an independent tester, on one healthy node.

**Symptom.** `orTimeout` on a chain of transactions gave `CancellationException` or `TransactionAbortedException` in up to 2% of the timeouts, although earlier transactions had
committed. Rarely, `complete` returned false, and yet rolled back the later transactions.

**Cause.** The timer's thread refused the gates, and only then completed the stage. In between, the event loop failed a refused call, and that failure reached the stage first.
`tryCancel` also refused the gates one by one, until it met one whose commit had just begun.

**Fix.** `EarlyCompletion` first freezes all gates and scopes of the stage. Until the stage is complete, or the cancellation is declined, a frozen call neither begins a commit nor sees
its refusal. The decision therefore has no effect unless it succeeds.

A lock would be held during the stage's callbacks. A second future between each stage and its source would make long chains overflow the stack.

**Test.** Both cases of `EarlyCompletionRaceTest`, which fail without the fix.

**Cost.** The event loop can wait for the traversal of a scope on another thread, in steps of 20 µs. The early completions of a process run one at a time, without their callbacks.
