# A planned transfer aborted the reader of an inserted key

**Found by** a review of the tests. A transaction read an absent key, another inserted it, and the shard's leadership was transferred. The first
one then aborted with `STALE_READ`. Without the transfer it commits below the insert.

**Cause.** The standby had no cache entry for the key when it applied the write, so it did not know which version that write superseded.

**Fix.** It takes the superseded version from the log entry, which has it for the garbage collection.

**Open.** The entry does not say whether that version is a tombstone. If the leader still knows a tombstone below the garbage collection version,
and the standby has not cached it, the reader still aborts. A retry commits. A fix needs a new log format.

**Test.** `OverwrittenReadTransferTest`.
