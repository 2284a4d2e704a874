# A flush without a free file descriptor restarted the node

**Found by** an independent tester, as the remainder of [an earlier bug](descriptor-shortage-as-disk-error.md). Under 4 MiB/s of writes, six shortages of 15 s stopped a node six times.
The last one also ended its process.

**Cause.** RocksDB failed to create a table, which counts as a disk error.

**Fix.** Before each new table, its listener waits up to a minute for a free descriptor. No failed job is repeated. In the same case the node did not stop.

**Test.** `DescriptorExhaustionTest.finishesAFlushOnceADescriptorIsFree`, which fails without the fix.

**Cost.** One open of `/dev/null` per table. A lasting shortage restarts the node up to a minute later.

**Limit.** Another thread can take the descriptor first. [Reads and compactions](read-without-a-descriptor.md) were fixed later.

**Open.** Another independent tester began a shortage while a flush wrote its table. RocksDB reopens the finished table to verify it, so the node restarted, and exited if the shortage still lasted.
The expected failure `finishesAFlushWhoseTableTakesTheLastDescriptor` shows the same gap without a race: its flush fails to open a blob file. [The exit](restart-without-descriptors.md) is fixed.

**Considered, not built.** Counting failed flushes by their job id would tell them from a failed sync of the manifest, so they could be tolerated. But in the source of an earlier RocksDB, a failed atomic flush only rolls its memtables back,
and a concurrent one then waits for them. A third flush could install an old memtable of one column family with a new one of another. That risk is worse than the restart.
