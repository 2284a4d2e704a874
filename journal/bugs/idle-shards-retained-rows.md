# Idle shards kept their last written rows

**Found by** an independent tester, who loaded one partition after another at 1,024 MiB.

**Symptom.** The node exited with `OutOfMemoryError` at partition 22 of 80.

**Cause.** `KeyTable.installRow` pins a written key until the store has its row, and only the shard's next request unpinned it. An idle
shard kept the keys and values of its last transactions outside every budget.

**Fix.** The leader unpins the rows directly after it has applied their entry. A callback on the batch was rejected, because any callback
starts a replication round at once.

**Tests.** `LeaderMemoryTest.releasesWrittenValueWithoutFurtherRequest` and `releasesWrittenKeyWithoutFurtherRequest` failed before. The
tester's script now loads all 80 partitions.

**Cost.** None known.
