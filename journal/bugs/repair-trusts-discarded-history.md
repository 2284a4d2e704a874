# A repair kept the state of a discarded history

**Found by** a review of the design, and shown by an independent tester on real processes. A member returned after a false confirmation, was repaired in place, and led. It reported all
100 later commits as aborted, and its feed had the 200 discarded changes instead of them. With the feed's chained checksum, a new cursor failed instead.

**Cause.** A repair fetches only the outcomes after the replica's old index, and compares rows by key and version. Both assume that the old state is a prefix of the new one.

**Fix.** A snapshot deletes the data of a state from an earlier [history](../history-numbers.md), and a repair accepts no chunk from a source in another one.

**Cost.** Such a member copies the whole shard, also after a truthful confirmation.

**Test.** `ConfirmationHistoryTest`. The tester's script now gets 100 committed outcomes, the 100 bookings and no discarded change.
