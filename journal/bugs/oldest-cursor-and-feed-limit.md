# A new cursor expired at once, and concurrent creations passed the limit of feeds

**Found by** independent testers. `changes` failed with `FEED_EXPIRED` in a third to two thirds of its runs on a feed older than its retention. Of 100 concurrent creations, 34 to 48 succeeded instead of 32.

**Causes.** The oldest cursor started at the records that the retention dropped next. The limit counted only applied commands.

**Fixes.** Records have [a margin](../change-feed.md#the-start-of-a-cursor) beyond the retention. The leader counts feeds as of the end of its log.

**Tests.** `ChangeFeedTest.leavesANewCursorAtTheOldestChangeTimeForItsFirstRead` and `ShardFeedTest.countsUnappliedCreationsTowardTheLimit`.

**Cost.** The disk space of that margin. Until format 7 is active there is none.
