# An interrupted restore left its temporary table

**Found by** an independent tester. Each SIGTERM during a restore with changes left a RocksDB with all changed rows in the temporary directory.

**Cause.** Only `close` deleted it. A shutdown hook would miss SIGKILL.

**Fix.** A new table first destroys those of the same user whose RocksDB lock is free. One that no later restore or export follows still stays.

**Test.** `TemporaryTableTest`.
