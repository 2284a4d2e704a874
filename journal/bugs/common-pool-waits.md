# A blocking call on the common pool threw, and committed

An independent tester submitted 2,000 blocking calls with `supplyAsync`. In our rerun, 643 committed after a `RejectedExecutionException`.

**Cause.** `CompletableFuture.join` in a `ForkJoinPool` starts a compensating thread, and throws at the pool's limit. It also runs other tasks of the pool, up to a stack overflow.

**Fix.** Every wait of the client, including `join` and `get` of its futures, uses a semaphore. Beyond that, every failure of a call that can commit passes
`CommitGate.abandonCall`: those of its result, whoever fails it, and those thrown on the caller's stack. Once a prepare request may have left, it becomes
`OutcomeUnknownException` with the attempt's id. That includes `InternalError`, which had no id.

**Cost.** A blocked pool worker is no longer compensated, so a pool runs as many blocking calls as it has threads.

**Test.** `BlockingApiTest.returnsTheCommitInAPoolThatCanStartNoThread`.
