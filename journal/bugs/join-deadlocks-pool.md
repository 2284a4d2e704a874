# `join` of a client's future deadlocked the common pool

**Found by** the tester of the clients. It came from the fix of blocking calls that threw in a full pool.

**Symptom.** A parallel stream that called `getAsync(key).thenApplyAsync(f).join()` finished 0 of 200 calls, against all on `54dd0cf3`.

**Cause.** The wait was no `ManagedBlocker`, so the pool added no thread, and all its workers waited for functions in its queue.

**Fix.** `CompletionWait` uses `managedBlock`, and blocks plainly if the pool can add no thread. If that pool then takes none of its queued tasks for 1 s, a
dependent stage is abandoned as by a timeout. A call itself is never abandoned, because its own timeout ends it.

**Test.** `BlockingApiTest.letsAPoolRunTheStageThatItsOnlyWorkerWaitsFor` and `reportsAnUnknownOutcomeIfAFullPoolCannotRunTheStage`. Both fail without the fix.

**Cost.** None measured.
