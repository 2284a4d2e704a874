# A branch that `thenApply` had returned committed after a plain timeout

**Found by** an independent tester, in the fix that covered the functions of all stages.

**Symptom.** `thenApply` started branches, each a read followed by a transaction, and `thenCompose(allOf)` waited for them. `orTimeout` gave a plain
`TimeoutException`, and the branches committed.

**Cause.** `StageScope.finishCallback` kept the calls of a finished function, but not the pending functions of its stages. Separately, `summarizeSources` checked for
pending functions after its traversal, so it could lose the stages of one that ran on another thread in between.

**Fix.** One traversal, `flattenScopes`, serves every summary. It keeps a pending function as it meets it.

**Test.** `ComposedStageTest.rollsBackABranchThatAnEarlierFunctionHasReturned`. `StageGraphTest` compares random graphs and event orders with a model that summarizes
nothing. Both fail without the fix. The race has no test.

**Cost.** None.
