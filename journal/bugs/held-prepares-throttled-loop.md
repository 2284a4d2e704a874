# Commits that waited for a leader throttled healthy shards

**Found by** an independent tester. While 60 sessions had commits pending on shards without a majority, another session's reads of healthy shards took up to 3 s.

**Cause.** A replica without a leader holds requests for 200 ms. They counted as running, and the prepares as waiting for the log, so the loop raised its admission threshold for all shards.

**Fix.** Such requests count among the [blocked ones](blocked-reads-throttled-loop.md), and give no latency sample, neither for admission nor for the rate of large values.
In the tester's case the session kept 636 and 678 reads/s, against 302 without the fix and 587 to 672 before the outage.

**Test.** `LeaderlessShardTest`; its two cases with commits fail without the fix.

**Cost.** Beyond 4,096 blocked requests per loop, further ones are redirected at once, and their clients repeat them.
