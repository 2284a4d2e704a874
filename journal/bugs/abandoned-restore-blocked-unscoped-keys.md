# An abandoned restore made idempotency keys of 0.1.0 unusable

**Found by** an independent tester, who abandoned the restore of a backup of 0.1.0, and restored an earlier one. Each request whose key had been discarded
failed with "the row ... does not have type 1".

**Cause.** `restore --abandon` replaces recent results with fences, also in unscoped rows. Only a scoped row was checked for a fence.

**Fix.** A fence in either row counts as no result.

**Test.** `IdempotencyTest.commitsOnceAfterAFenceHasReplacedAnUnscopedRow` fails without the fix. The tester's script passes with it.

**Cost.** One comparison for each unscoped row that exists. No format changes.
