# A follower's return overloaded its leader

**Found by** an independent tester. After a pause of 7 or 15 s, commit p99 rose to between 145 and 820 ms, and up to 7,000 requests were refused.

**Cause.** The shards of a loop share a log, and each read it with a read-ahead of 128 KiB, so the backlog was read once per shard: 3.5 GiB to send 100 MiB.
Each shard also began with an unpaced window of 4 MiB, and the paced rate ignored how busy the leader was.

**Fix.** A read covers only the records of its shard. Each read waits for its turn in the loop's rate, which falls with the loop's idle share.
A floor of twice the write rate replaces the credit. See [the options and measurements](../catch-up.md).

**Tests.** `WriteAheadLogTest.readsNoRecordsOfOtherGroups`, `CatchUpPacingTest`, `RepairPacerTest.slowsACatchUpWithTheUtilization`.

**Cost.** Beside a busy leader, a catch-up takes up to as long as the absence. A catch-up can exceed `--snapshot-mib-per-second` if its shard writes more than half of that.
