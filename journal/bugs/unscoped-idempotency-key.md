# An idempotency key of 0.1.0 committed again after the upgrade

**Found by** an independent tester, as a lead. A simulated cluster with a row of 0.1.0 confirmed it: a repetition with other request bytes ran its body and committed, where 0.1.0 had refused it.

**Cause.** A row without a scope was ignored if its digest differed, because it might belong to another application.

**Fix.** Such a row applies to every scope, as it did in 0.1.0, so the call throws `IdempotencyMismatchException`.

**Test.** `IdempotencyTest.refusesAnotherRequestWithTheNameOfAnUnscopedRow`. It replaces an assertion that required the second commit.

**Cost.** Until a key of 0.1.0 expires, no scope can use its name for another request.
