# Commits with long scan bounds reserved nothing

**Found by** a tester, on real processes.

**Symptom.** 24 simultaneous commits had 16 MB of scan bounds each, and a timeout of 4 s. In four rounds on 4 shared cores, 74 of 96 committed and 22 ended unknown.

**Cause.** `CommitReservation` counted only keys and values. All commits sent their prepares at once, and were refused and repeated until their timeouts.

**Fix.** The bounds of scans count too. The same load then had 74 commits, 20 definite failures and 2 unknown outcomes, both in the first round.

**Test.** `AdmissionTest.reservesCommitWithLongScanBounds`, which fails without the fix.

**Limit.** The bounds are still logged in one entry, which delays the other commits of the shard.
