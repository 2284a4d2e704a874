# A silent shard delayed a session's blind writes to other shards

**Found by** a tester's reading of the slow start, and reproduced in the simulator. Blind writes to a held key, which were suspected first, abort within 21 ms and cause no delay.

**Symptom.** Most blind writes of a session went to a shard that had just stopped answering. Its writes to a healthy shard then took up to 1 s, instead of 5 ms.

**Cause.** Only results return the tokens of the slow start. Commits to the silent shard took all of them, until it counted as unavailable after 1 s.

**Fix.** Once a shard's replies are 25 ms overdue, its commits leave four tokens to the others, and get returned tokens last.

**Test.** `BlockedReadTest.commitsBlindWritesWhileAnotherShardIsSilent`, which fails without the fix.

**Cost.** During a failover, a session that was idle sends four blind writes fewer to the affected shard at once.
