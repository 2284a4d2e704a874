# A restart beside a snapshot install stopped the shard

**Found by** an independent tester. One of three replicas installed a snapshot after a pause, and another restarted. Nothing committed until the install ended, although the shard had a leader.

**Cause.** The receiver was admitted, so it formed a majority with the leader, but it stores no entries during an install. The restarted process's admission therefore could not commit.
The quorum of all voters needs no such entries, but it applied only after an election without an admitted majority.

**Fix.** The leader starts an election that needs all voters if a membership entry is uncommitted, every admitted majority includes the receiver of a snapshot, all voters answer, and a majority that may be current holds
the term's first entry and its admissions. The heartbeat response now reports an install, which can outlast the term of its sender.

No quorum is new. A leader may always give up its term, and steps 3 and 4 of [the argument](../disk-identity.md#the-argument) do not depend on how many voters are admitted. The receiver still stores no entry, so a majority keeps its state.
If that election fails, ordinary ones follow. A timeout on the uncommitted admission was rejected: it would depose a leader whose follower merely has a slow disk.

**Tests.** `RestartDuringInstallTest` restarts the follower and the leader, rolls a disk back and clones one; these cases fail without the fix. A variant of `RandomFaultTest`, with installs of 100 to 1,200 ms
and 200 ms between such elections, started 10,543 of them in 30,000 seeds, and passed.

**Cost.** One election per such restart, at most one per replica in 2 s. It requeues the shard's snapshots that have not started. A heartbeat response has one more byte.

**Open.** An independent tester found two remaining cases. Each is an expected failure in `RestartDuringInstallTest`.

- **The receiver's syncs are slow** (`commitsSoonAfterARestartBesideASlowReceiver`). The election of all voters has one attempt, which times out before the receiver's vote is durable. An ordinary election follows,
  whose leader cannot commit, and this repeats every 2 s. On real processes with 300 ms per sync, no `put` succeeded for 45 s, and the term rose from 2 to 83. With 150 ms the outage lasted 28 s,
  and with 1 ms it lasted 6 s, including the node's start. No loss was seen. Before the fix, the outage occurred too, without the elections.
- **Of five replicas, one is dead, one installs and one restarts** (`commitsAfterARestartOfOneOfFiveVotersBesideADeadOne`). The only admitted majority includes the receiver, and the dead voter prevents an election of all voters.
