# An idempotency key wrapped the exception that a callback got

**Found by** an independent tester, on real processes.

**Symptom.** A callback on the future of `runTransactionAsync` tested for `OutcomeUnknownException`. With an idempotency key it got a `CompletionException`, and reported a committed booking as failed.

**Cause.** `ClientFuture` copied the error of an internal dependent stage with its wrapper. So did the future of `pinSnapshotAsync`.

**Fix.** `ClientFuture` removes the wrapper for every call. `getAsync` and its relatives are dependent stages of another read, and keep it: they report no outcome, and programs may rely on `getCause`.

**Test.** `CallbackExceptionTest`, which fails without the fix.

**Cost.** A callback of those two calls that takes `getCause` without a check now gets another exception, or null.
