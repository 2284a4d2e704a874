# A retry retained the keys of the aborted attempt

**Found by** a reading of the code. The gateway releases an attempt's charge at a `retry`, but the client kept up to 16 MB of its keys.

**Cause.** `AttemptContext` stored the written keys, so that the next attempt claims them exclusively.

**Fix.** It stores their hashes, at most 40 KB. A collision makes one intent exclusive, which affects only speed.

**Test.** `CallRetentionTest.releasesTheKeysOfAnAbortedAttemptDuringTheRetry`, which fails without the fix.
