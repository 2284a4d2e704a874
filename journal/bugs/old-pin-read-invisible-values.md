# A page of an old pin read gigabytes, and returned no row

**Found by** an independent tester, on real processes. A pin had 100 rows, and 80,000 values of 33 KB followed it. With blob files read at 125 MiB/s, each
enumeration timed out after 10 s without a row, while the node read 1.2 to 1.9 GB. Backups and exports use that path.

**Cause.** An entry can hold several versions, and the stub of a large one had only a length. So a read loaded each later value, to look for an older version behind it.
A page counted only the values that it returned. Point reads and the validation of scans loaded them too, and a point read also loaded an older value beyond its size limit.
An overwritten document was read three times: its head twice, and then the pinned version.

**Fix.** Two rules:

- A page, and the search for a scan's next version, end after 4 MiB of entries, whatever they return. The client continues from the page's cursor.
- From format 7 on, a stub has the distance to its entry's oldest version. No read loads an entry whose versions are all too new, and a repair lists such a row without its value.

| Option | Result |
|---|---|
| Only the bound on a page | No format change. But that enumeration still reads 2.6 GB, a scan cannot return before its row count and still times out, and a point read has no pages |
| No older versions in large entries | A reader cannot tell these from the entries of earlier releases, also those written after a rollback. Not built |
| **The bound, and the oldest version in the stub** | Chosen. The stubs of format 6 matter only to reads at a version from before the finalization |

With both, the tester's enumeration returned its 100 rows in 0.4 s, and the node read 33 MiB; one run. A node of 0.3.0 with 6,000 documents was upgraded, rewritten, rolled back, upgraded again and finalized, with equal exports across each change.

**Tests.** `OldVersionReadTest`. `RangeReadModelTest` and `StateStoreModelTest` have `matchesModelWithStubsOfBothFormats`.

**Cost.** One byte per large row, or up to ten with older versions. A scan whose later writes exceed 4 MiB of read entries cannot be ordered before them, and its transaction repeats.

**Other reads.** A checksum and the copy of a store already count each value that they load, and a repair counts what it compares. Scans over rows that 0.1.0 deleted are unchanged: their stores would need a pass over the
garbage collector's queues at the start of every upgraded node, and the deletion markers would remain.
