# A restart beside a snapshot install stopped the shard

**Found by** an independent tester. One of three replicas installed a snapshot after a pause, and another restarted. Nothing committed until the install ended, although the shard had a leader.

**Cause.** The receiver was admitted, so it formed a majority with the leader, but it stores no entries during an install. The restarted process's admission therefore could not commit.
The quorum of all voters needs no such entries, but it applied only after an election without an admitted majority.

**Fix.** The leader starts an election that needs all voters if a membership entry is uncommitted, every admitted majority includes the receiver of a snapshot, all voters answer, and a majority that may be current holds
the term's first entry and its admissions. The heartbeat response now reports an install, which can outlast the term of its sender.

No quorum is new. A leader may always give up its term, and steps 3 and 4 of [the argument](disk-identity.md#the-argument) do not depend on how many voters are admitted. The receiver still stores no entry, so a majority keeps its state.
If that election fails, ordinary ones follow. A timeout on the uncommitted admission was rejected: it would depose a leader whose follower merely has a slow disk.

**Tests.** `RestartDuringInstallTest` restarts the follower and the leader, rolls a disk back and clones one; these cases fail without the fix. A variant of `RandomFaultTest`, with installs of 100 to 1,200 ms
and 200 ms between such elections, started 10,543 of them in 30,000 seeds, and passed.

**Cost.** One election per such restart, at most one per replica in 2 s. It requeues the shard's snapshots that have not started. A heartbeat response has one more byte.
