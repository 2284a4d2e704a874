# A returning node filled its disk with outdated large values

**Found by** an independent tester. With 885 MiB of values of 33 KB and 240 MiB free, a node that needed snapshots stopped with a full disk, and stayed down.

**Cause.** [Installs waited](returning-node-filled-disk.md) only for the tables of rows, where a large value is a stub. Each blob file holds values of all shards, so
one deleted replica is below the share of garbage that starts a collection.

**Fix.** After the deletion of a range, chunks wait while the free space is below one step of `BlobCollector` plus 64 MiB. It then collects any share of garbage,
without pacing, in steps of at most a third of the free space plus one file. A first version gave up when the compactions paused, and
filled the disk in one of two runs. It now retries for 3 minutes.

**Test.** `RocksDbLimitsTest.reclaimsADeletedRangeOfLargeValuesOnlyIfItsReplacementLacksSpace`, which fails without the fix.

**Cost.** On such a disk, each install can cause a copy of all blob files, and starts again if it waits for over 2 minutes. If the collection lacks space for 3 minutes, the
install continues as before.
