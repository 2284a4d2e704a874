# A scan of several requests missed an acknowledged commit

**Found by** an independent tester, with a partition, a clock skew of 2 s and a lost decision. One scan of 301 rows of 3,000 bytes returned an old value. No release has this fault.

**Cause.** [An earlier fix](scan-waited-beyond-its-page.md) returned a page without waiting for a stalled writer beyond it, also if only its size had ended the page.
The client read the next page at the same version, and the writer's commit lay above that.

**Fix.** A page that selects the version omits a writer only if it has all rows of the call. A request for 10,000 rows may be a part of a larger call, so it waits too.

**Test.** `BlockedReadTest.includesAcknowledgedCommitInAScanOfSeveralRequests`. Both cases miss the row without the fix.

**Cost.** Such scans wait for a held key beyond their rows, as in `54dd0cf3` (`scansLargePageThatEndsBeforeHeldKey`, an expected failure). Avoiding that needs the end of the fresh
range in the reply, and a restart of the call beyond it. That was not tried.
