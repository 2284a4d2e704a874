# Evicting a deleted range hid rows

**Found by** an independent tester, without any fault. After bulk deletes had filled the index of deleted ranges, a pinned scan returned 0 of
100 rows that `getAll` still returned, and validation let a write skew commit. Backups use the same enumeration.

**Cause.** A probe skips the indexed ranges, and later takes their versions from the index. Recording an earlier run of the same probe could
evict one of them. Its keys were then covered with the lower version of the neighboring tombstones.

**Fix.** Eviction runs only between probes and splits. Wrong ranges were stored and copied in snapshots, so state format 5 keeps its ranges
under a new key type. Those of format 4 are only hints: no read uses them, and `RangeHints` probes their rows again in the steps of garbage
collection. Dropping them was simpler, but scans would have visited every row that was deleted before the upgrade.

**Tests.** `RangeEvictionModelTest` has room for about 7 ranges, and compares scans, version searches and enumerations with point reads at every
version. `DeletedRangeTest.trustsNoRangeOfFormatVersion4AndSkipsItsRowsAgainAfterAProbe` starts from a wrong range.

**Cost.** After the upgrade, a scan visits old tombstones until their hint is probed: one probe of up to 16,384 keys per 50 ms and replica.
Backups that `54dd0cf3` took after an eviction may lack rows, and nothing can detect that.
