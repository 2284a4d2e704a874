# A timeout cancelled the cleanup transaction in `whenComplete`

**Found by** an independent tester, in the fix that covered the functions of all stages.

**Symptom.** A function that ran after the timeout returned `booking.whenComplete(cleanup)`. The cleanup's transaction was cancelled too.

**Cause.** The booking had failed at once, so the action ran inside the abandoned function, and counted as its code.

**Fix.** `StageFunction` ignores a call with the action of a `whenComplete` between it and the function on the stack. That includes the futures of `allOf`.

**Test.** `ComposedStageTest.letsACleanupInsideAnAbandonedFunctionCommit`, which fails without the fix, and `StageGraphTest`.

**Cost.** The check names a package-private method of `CompletableFuture`, `uniWhenComplete`. The tests fail on a JDK that renames it.
