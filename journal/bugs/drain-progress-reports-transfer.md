# `node drain` advised a restart during a planned transfer

**Found** as an unconfirmed report, and reproduced in 1 of 10 drains of a healthy cluster with 4 nodes and 16 shards. A progress line said
"blocked: 1 shards, such as shard 15, have no leader, and a move needs a majority; restart their nodes first".

**Cause.** The line rested on one status sample, which can fall between the two leaders of a transfer. The check before the drain already took several.

**Fix.** The progress of `node drain` and `node remove` names a cause only if the previous sample had one too. Two consecutive samples that both meet a transfer still print the line.

**Cost.** A real cause appears one sample later, which is at least 0.5 s.

**Test.** `NodeChangeTest.reportsAMissingLeaderOnlyInConsecutiveSamples`.
