# A feed omitted commits that began after its creation

**Found by** an independent tester. One of two replica groups restarted during a partition, so its time was seconds behind. A new feed silently lacked 15 to 20 of the next 20 commits there.

**Cause.** A cursor starts at the highest first version of all shards. `createFeed` only waited until that version was past by the client's bound, which does not bind an unsynchronized leader.
A cursor at the oldest change had the same hole, once the retention had dropped a change of a faster shard.

**Fix.** Each shard [closes the versions through a cursor's start](../change-feed.md#the-start-of-a-cursor), and `createFeed` opens a cursor. A continuous backup was not affected: its cursor starts at its pin, and its snapshot is read at that version.

**Tests.** `FeedTimeTest`, and `FeedProbe` in the random seeds.

**Cost.** `createFeed` takes two more rounds, and the oldest cursor one more. Both wait for a shard whose time is behind. A cursor for a future version waits for it, up to the timeout.
