# A fallback inside a body gave an unknown outcome

**Found by** an independent tester, as a regression of [the rule for foreign futures](timeout-after-all-of-commits.md). `getAsync(key).thenCompose(service).completeOnTimeout(...)`
in the body of `runTransactionAsync` failed the call with `OutcomeUnknownException`, instead of committing the default.

**Cause.** That rule exempts the stages of an open transaction, but the reads of a body did not refer to theirs.

**Fix.** They do now, and still cannot cancel it.

**Test.** `ComposedStageTest.commitsTheFallbackOfABodyThatWaitedForAForeignFuture` fails without the fix.

**Cost.** The open case of that rule also applies to a body that starts a second transaction. Speed was not measured.
