# A write with a monitor certificate reported an unknown outcome

**Found by** an independent tester. `put` exited with 5.

**Cause.** The nodes refused the commit, and then also the query of its outcome.

**Fix.** The commands that write check the role first, and exit with 3.

**Test.** `MonitorRoleTest.reportsARefusedWriteAsAFailureAndNotAsAnUnknownOutcome`.
