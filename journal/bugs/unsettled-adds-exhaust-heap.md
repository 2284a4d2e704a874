# Counter adds exhausted the heap of healthy nodes

**Found by** an independent tester. Within 30 s of another group's outage, the nodes of 10 busy counters exited with `OutOfMemoryError`.

**Cause.** A committed add becomes a row only once no undecided add can precede it. One add waited for the unavailable shard, so all later
ones stayed in the heap of every replica.

**Fix.** Unsettled adds count against the [budget of undecided votes](undecided-votes-exhaust-heap.md). Above it, an add is rejected with
`SHARD_UNAVAILABLE` if the oldest undecided add of its counter waits for a silent shard.

**Test.** `UnavailableParticipantTest.boundsCommittedAddsAboveAnUndecidedOne`.

**Cost.** Such a counter takes no adds until the shard returns, like any other key of a transaction that was committing with it.
