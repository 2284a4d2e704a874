# One flipped bit was never repaired on a disk that was more than half full

**Found by** an independent tester. With 600 MiB of rows and 500 MiB free, the owner of one damaged value stayed `damaged`, so the cluster tolerated no failure.
`status` did not name the cause.

**Cause.** The only repair was a copy of the whole database, which waits for that much free space. The replica refused snapshots until then.

**Fix.** While the copy waits, `InPlaceRepair` reads each replica once, and corrects flipped bits of tables. A readable replica resumes. A lost one gets its snapshot
inside the damaged database, if twice its share of that database is free. The warning of `status` names the space.

**Rejected.** Dropping intact replicas to make room: nodes with damage in different shards could drop all copies of one.

**Tests.** `rebuildsTheOwnerOfALargeValueWithoutSpaceForARewrite` and `resumesAReplicaAfterACorrectedTableWithoutSpaceForARewrite` in `BitFlipRepairTest`,
which fail without the fix, and `DamagedReplicaTest.repeatsNoSnapshotWhileARewriteWaitsForSpace`.

**Cost.** One read of the whole database after each start, until the copy has space.

**Limit.** The damaged bytes and the warning stay. A replica that fails again, as after a destroyed block of a table, waits for the copy
(`DamagedReplicaTest.repairsADamagedBlockWithoutSpaceForARewrite`).
