# The earlier history heard the confirmed election, and won

**Found by** the developer of [the previous fix](earlier-history-won-without-a-leader.md), in the simulator. A false confirmation discarded a move, and the partition healed only during the confirmed replicas' election.
They then acknowledged a commit, which was lost when the partition ended.

**Cause.** A shared member learned the election's term before that history had a commit, and so without a vote floor. With the target of the move, it won an election for a higher number.

**Fix** (format 7). The first election is provisional, and serves nothing. After its first commit, [a second one](../history-numbers.md#two-elections) enters a number that exceeds such draws, and that excludes their logs.

**Tests.** `DiscardedMoveTest.keepsALaterCommitIfTheEarlierHistoryHearsOfTheElection`, which was expected to fail, and `keepsEachServedCommitIfThePartitionFlapsDuringTheElections`; `ProvisionalHistoryTest`; `HistoryNumbersTest`.

**Cost.** One more election after each confirmation, and two random bits of the history number.

**Wrong guesses.**

- The first sketch hid the term from all but the supporters. A lagging supporter can need the entries of another voter, so that could hang a shard after a truthful confirmation.
- A gap of 8 s between both numbers looked safer. But quick confirmations would then run ahead of the wall clocks, which order histories. The other draws became smaller instead.
- A flapping partition was expected to show the bug too, but that test passes without the fix. It only checks that contacts during both elections neither hang the shard nor lose a commit.
- `ReplicationTest` read a follower's disk as soon as that had applied an entry, which may precede its sync. The second election exposed that, and the test now waits for the sync.
