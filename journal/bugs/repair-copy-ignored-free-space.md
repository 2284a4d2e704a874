# Writes during the copy of a damaged database filled the disk

**Found by** an independent tester, as the remainder of [an earlier bug](repair-filled-disk.md). With 532 MiB free and 2.6 MiB/s of overwrites, the node stopped.
The damage was a missing `CURRENT`, so the restart also lost the state of all its replicas.

**Cause.** Only the start of a copy checked the free space.

**Fix.** Each step checks that a flush of both databases would leave 48 MiB. Otherwise it deletes the incomplete copy, as a restart would, and resumes the compactions of the
old database, which has received every write. The repair then continues as if the space had been lacking from the start. A copy beside at most 1 MiB of writes is never aborted.

**Tests.** `StoreRewriteTest.writesNoFurtherEntriesOfACopyToAFullDisk`, which fails without the fix, `AbortedReplacementTest` and `StateStoreModelTest.matchesModelWhileRewritesAreAborted`.

**Cost.** Under writes, a copy that would have ended within that margin now waits for space. It is retried after 30 s whenever the size of the database is free, and each attempt uses up the disk reserve.

**Limit.** The margin does not cover the simultaneous flushes of other loops.

An independent tester confirmed the cost: with 290 MiB of data, 340 MiB free and 0.6 MB/s of writes, each copy was aborted, where the repair had taken 6 s.
The fix stays, because the old bug stopped the node. `status` now names the margin.
