# An upgrade from 0.1.0 took every spare log segment for corrupt

**Found by** an independent tester, before a release. After 5 MB of writes with 0.1.0, no shard served in the new code.

**Cause.** The [alignment of batches](torn-log-sector.md) took over a header field that `54dd0cf3` left at 0. Release 0.1.0 stored a fingerprint there.
The stored test files had no spare segment, and a segment with a batch was salvaged silently.

**Fix.** The field is ignored in version 1.

**Test.** `LogDamageTest.opensSegmentOfVersion1`, with three fingerprints.
