# A cluster answered as an empty one during its restore

**Found by** an independent tester, who followed the runbook with the README's program. It booked a bin a second time while `restore` verified the backup, and the restore was then refused.

**Cause.** One machine verified before it took the lock, so that a damaged backup left the cluster untouched. Nothing at all locked the cluster between `init` and `restore`.

**Fix.** The lock precedes the verification. `init --for-restore` forms [a locked cluster](../restore-lock.md#the-gap-after-init), and the runbook uses it.

**Tests.** `RestoreTest.refusesApplicationsWhileItVerifiesTheBackup` and `InitialLockTest`.

**Cost.** After a damaged backup, another one needs `--abandon` first. The map has one more field in format 7.
