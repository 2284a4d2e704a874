# A displaced restore did not name the other process

**Found by** CI: `RestoreTest.refusesApplicationsAndToolsAndWritesNoBatchTwice` failed in one of two runs of an unchanged commit.
A restore that a second `--resume` displaced reported "a restore locked the cluster before the transaction committed".

**Cause.** A shard that refuses a request tells the former owner that another process has continued. A logged rejection of a prepare
request has only its reason, so the client used the text for applications.

**Fix.** `Restore` reports every `RestoreInProgressException` as a takeover: a shard refuses a restore for no other reason.

**Test.** `RestoreTest.reportsTakeoverDuringACommit` injects that rejection. The flaky test is unchanged.
