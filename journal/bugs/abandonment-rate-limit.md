# `restore --abandon` ignored its rate limits

**Found by** an independent tester: over 5,000 deletes/s with `--max-rows-per-second 1000`.

**Cause.** `RowDeletion` had no `Throttle`.

**Fix.** Each page is charged with its rows and their size, at the limits for writes.

**Test.** `RestoreTest.limitsRowRateOfAbandonment`.

**Cost.** By default, abandoning takes about as long as restoring did. `--unthrottled` removes the limits.
