# A stage reported a rollback, and a transaction that it waited for committed later

**Found by** the tester of the clients.

**Symptom.** A function of `thenCompose` made two branches, each a read followed by a transaction. `orTimeout` expired during the reads, and gave a plain
`TimeoutException`. One branch committed a second later. So did a transaction from `beginTransaction`, and one that `handle` started.

**Cause.** A stage's scope had only the calls that a function of `thenCompose` made while it ran, and the stage that it returned.

**Fix.** `StageFunction` runs the function of every kind of stage but `whenComplete`, which is for cleanup. It records the calls, the begun transactions and
the functions of new stages. A function that is abandoned before it runs can commit nothing.

**Test.** The cases of `ComposedStageTest` with a branch, a begun transaction or any function. They fail without the fix.

**Cost.** Each dependent stage allocates three small objects, and sets a thread-local variable. A transaction that a function starts after a later stage has
timed out now rolls back, even if no stage waits for it.
