# Compactions never resumed after a corrected bit

**Found by** an independent tester. A compaction met a flipped bit on a node with less free space than its database. The bit was corrected, but overwrites filled the disk.

**Cause.** Damage stopped all compactions, the collection of large values, the scrub and the deletion of replicas until the database was replaced.
[That copy can wait for space](repair-waited-for-space.md) without end.

**Fix.**

| Stopped | Resumes |
|---|---|
| Compactions | Only those of the damaged column family are suspended. The engine corrects the file itself and resumes them, or retries after a minute |
| The scrub, the deletion of replicas, a replica that failed twice | `InPlaceRepair` also verifies all files. Once they are intact and no replica is lost, the repair ends without a copy |
| Corrections of a table, after one attempt | Only an uncorrectable table gets no further attempt |
| The compaction of deleted large values, after an exception | The deletions stay pending |

Flushes stop only together with the node.

**Tests.** `resumesCompactionsAfterCorrectingAFlippedBit`, `correctsATableAgainAfterAFurtherFlippedBit` and `compactsOtherKeySpacesAndRetriesAfterUncorrectableDamage` in
`RocksDbDamageTest`, and `BitFlipRepairTest.endsARepairWithoutSpaceOnlyOnceAllFilesAreIntact`. Each fails without the fix.

**Cost.** A repair without space reads the database twice. Below the disk reserve, each retry can stall the writes of the state until its compaction fails.

**Limit.** A destroyed block of a table fails each compaction that reads it, until the copy has space.
