# An unreadable sector of the MANIFEST prevented every start

**Found by** an independent tester. With `EIO` on RocksDB's `MANIFEST`, `CURRENT` or `IDENTITY`, each start exited with 3.

**Cause.** Only an `EIO` of `pread` counted as damage, and RocksDB reads these files sequentially.

**Fix.** Both kinds of read count, so the loop starts an empty database and rebuilds its replicas.

**Test.** `RocksDbDamageTest.unreadableSectorCountsAsDamage`.
