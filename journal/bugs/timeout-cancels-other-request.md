# The timeout of one stage cancelled another request's transaction

**Found by** the tester of the clients. It came from the fix of composed timeouts.

**Symptom.** A function of `thenCompose` completed a plain future, such as a permit, whose callback started the transaction of another request. The first
request's timeout cancelled it.

**Cause.** Every call that the thread made while the function ran counted as the function's.

**Fix.** `StageFunction` ignores a call with a completion of a `CompletableFuture` between it and the function on the stack. A queue of callbacks that uses no
future is indistinguishable from the function's own code, so its transactions still roll back, with a true result.

**Test.** `ComposedStageTest.leavesTheTransactionOfTheWaiterForAPermit`, which fails without the fix.

**Cost.** A walk of a few stack frames for each transaction or stage that a function creates. Not measured.
