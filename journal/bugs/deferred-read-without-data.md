# A deferred read completed without its data

An independent tester got `COUNTER_ABSENT` for existing counters under overload, and a `NullPointerException` that closed the session.

**Cause.** `ConsistentReader.advanceCalls` checked admission only before its loop. The callback of a read that needed no shard started a second read, which admission deferred.
The loop found no pending request, and completed it.

**Fix.** The loop stops while the attempt waits for admission. A key is now marked as observed only after its stored value was used, and a missing value is an error.
Before, such a key counted as read, so a following `putCounter` would have been sent without a read version.

**Test.** `AdmissionTest.completesNoDeferredReadThatTheCallbackOfALocalReadStarts`.
