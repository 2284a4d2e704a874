# A corrupt state store raised no alert

**Found by** an independent tester.

**Cause.** A node did not count a database that it replaced at its start. And such a count precedes the first scrape, so `increase` can miss it.

**Fix.** It counts in `state_rewrites`, and `IntervalKvFilesDamaged` fires for any such count in the first hour of a process.

**Test.** `alerts-test.yml`; `RocksDbDamageTest`.
