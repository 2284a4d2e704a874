# A request committed after its definite failure if a restore was abandoned

**Found by** an independent tester. On an empty cluster, a prepare request of an idempotent call was delayed for 57 s. A repetition
failed definitely, and committed a fence. `restore --abandon` followed, and the delayed attempt committed.

**Cause.** `RowDeletion` deleted fences. Their tombstones are collected after 40 s, and the read of the absent row is then valid again,
while the prepare horizon is 60 s. The same holds if the restore first overwrites the fence with the backup's result of that key.

**Fix.** `RestoreRun.discardRow` keeps fences, and replaces each idempotency row of the last 5 minutes with one. Older rows are deleted,
because the emptiness check of the next restore has to read all fences. A shard cannot reject the attempt itself: a prepare request has no read version.

**Test.** `RestoreTest.keepsFenceOfFailedRequestAfterAbandonment`, with and without the overwrite.

**Cost.** Fences stay for their 24 hours in a cluster whose restore was abandoned.
