# A planned transfer aborted the reader of an inserted key

**Found by** a review of the tests. A transaction read an absent key, another inserted it, and the shard's leadership was transferred. The first
one then aborted with `STALE_READ`. Without the transfer it commits below the insert.

**Cause.** The standby had no cache entry for the key when it applied the write, so it did not know which version that write superseded.

**Fix.** It takes the superseded version from the log entry, which has it for the garbage collection. That does not cover a superseded
tombstone, or a successor that was no standby at the time of the write. So a leader that lacks the older versions of an overwritten key now reads them
from its store (`SuccessorLookup`), up to the 6 that its cache would hold.

**Tests.** `OverwrittenReadTransferTest` and `ShardValidationTest.boundsOverwrittenReadBelowTheNextVersionAfterLeaderChange` fail without the lookup.

**Cost.** Up to 7 point reads for a read that was rejected before.
