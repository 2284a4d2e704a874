# One request's timeout cancelled all requests that were queued behind it

**Found by** an independent tester, who ran a program for the previous release.

**Symptom.** In `transaction.handle(start the next request).thenApply(...).orTimeout(...)`, one of 20 requests timed out, and the other 19 were cancelled.

**Cause.** The timeout abandoned the function of `handle`, and so the next request, its `handle`, and so on. Yet the stage could wait for none of them.

**Fix.** A stage does not cover what a function of `handle` or `exceptionally` starts on the client's thread, if only synchronous stages of one source follow.
None of those can block. Any other later stage, such as `thenCompose`, covers it as before.

**What remains.** Such a queue inside or before `thenCompose`, or in `handleAsync`, looks like a retry loop that the stage waits for, which must not commit. Its requests
roll back, with a true result. `whenComplete` avoids that. `leavesTheNextRequestThatAHandlerStartsBeforeAComposition` is expected to fail.

The timeout of one copy of a shared stage still cancels that stage's transactions, as promised for dependent stages. That a transaction only reads is known only at its end.

**Test.** `ComposedStageTest.leavesTheNextRequestThatAHandlerStartsAfterTheTimeout` and `StageGraphTest`, which fail without the fix.

**Cost.** Those stages allocate twice as many scopes. A future that `handle` returns as its value is covered only by a timeout after the `thenCompose` that awaits it.
