# Scans beside an undecided bulk write stalled a healthy shard

**Found by** an independent tester, before a release. During another shard's outage, one transaction held 9,000 rows, and 2,000 scans read a page before them.
The p99 of unrelated commits rose from 11 to 777 ms, and 4,085 of 4,224 scans failed.

**Cause.** To [end its range before the held keys](scan-waited-beyond-its-page.md), each scan visited all of them.

**Fix.** It finds the first one by binary search. The same run then had a p99 of 5 ms, and all 40,309 scans succeeded.

**Test.** `BlockedReadTest.excludesAStalledBulkWriteWithoutVisitingItsKeys`, which fails without the fix, and `ScanRangeTest`.

**Cost.** None.
