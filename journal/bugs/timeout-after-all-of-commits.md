# A transaction after `allOf` committed after its stage's timeout

**Found by** an independent tester, on real processes. The two open cases below were closed by [a narrower contract](../composed-stage-timeouts.md).

**Symptom.** `read.thenCompose(x -> allOf(read1, read2).thenCompose(y -> runTransactionAsync(...))).orTimeout(...)` gave a plain `TimeoutException` while a node was paused. The transaction
committed afterwards.

**Cause.** `allOf` returns a plain future, so the client never sees its functions.

**First attempt.** The callbacks of each read ran in the scope of the function that had started the read. That also rolled back another request
that only waited for `allOf(shared)`, and it cannot cover `supplyAsync`. It was not kept.

**Fix.** An incomplete foreign future that a function of `thenCompose` returns, or that `thenCombine` or a relative gets, counts as a transaction that may have committed.
So a timeout is an unknown outcome, and `complete` returns false, also after that future has completed.

**Cost.** Such a stage has an unknown outcome even if it only reads, so its `completeOnTimeout` fails instead of giving the default. `allOf(transaction)` in a function gives a placeholder, with the id in the message. Speed was not measured.

**Open.** In each case, two programs are identical to the client at the timeout. The documented result of the first is a rollback, and the second commits.

| State at the timeout | Must report a rollback | Commits |
|---|---|---|
| `f` of `read.thenCompose(f).thenApply(g)` has not returned | `f` returns a transaction | `f` returns `service.thenCompose(transaction)` |
| A stage of an open transaction waits for `service.thenCompose(h)` | `h` commits that transaction | `h` starts another one |

So no result is right for both. Skipping `f` would fail the readers that share its stage. A fix must withdraw the documented rollback of all such stages.

`a.thenCompose(x -> earlier)` covers `earlier` from the function's return. Before that, the stage has neither started nor awaited it, and the client cannot see what a function has captured.

**Tests.** In `ComposedStageTest`, `reportsNoRollbackIfATransactionAfterAllOfCommits`, `reportsNoRollbackDuringAWaitForAForeignFuture` and `reportsNoRollbackAfterAForeignFutureHasCommitted` fail without the fix.
`reportsNoRollbackIfAFunctionReturnsAForeignFutureAfterTheTimeout` and `reportsNoRollbackIfAStageOfAnOpenTransactionStartsAnotherAfterAllOf` are expected to fail.
