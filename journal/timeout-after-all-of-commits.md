# A transaction after `allOf` commits after its stage's timeout

**Found by** an independent tester, on real processes. **Open.**

**Symptom.** `read.thenCompose(x -> allOf(read1, read2).thenCompose(y -> runTransactionAsync(...))).orTimeout(...)` gave a plain `TimeoutException` while a node was paused. The transaction
committed afterwards.

**Cause.** `allOf` returns a plain future, so the client never sees its functions.

**Attempt.** The callbacks of each read ran in the scope of the function that had started the read. That rolled this transaction back. But it also rolled back another request
that only waited for `allOf(shared)`, which looks the same to the client, and it cannot cover `supplyAsync`. It was not kept.

An unknown outcome for each `thenCompose` that has not returned a stage of the client would be correct. It was not tried, because `orTimeout` and `completeOnTimeout` would lose their
documented results for such stages, even if they only read.

**Tests.** `ComposedStageTest.reportsNoRollbackIfATransactionAfterAllOfCommits` is expected to fail. The attempt failed `leavesTheTransactionOfAnotherRequestThatWaitsForAllOfASharedStage`.
