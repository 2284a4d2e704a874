# The correction of a log bit could destroy synced batches

**Found by** an audit of the log's assumptions; it was the one write that [the earlier fix](torn-log-sector.md) left in place. It was not shown on a real disk.

**Cause.** Recovery wrote the corrected byte into its segment. A power loss during that write can destroy the whole sector.

**Fix.** It corrects a copy of the segment, and renames that.

**Cost.** One copy of a segment per corrected bit, at startup.

**Test.** `TornSectorTest.keepsAcknowledgedEntriesDuringTheCorrectionOfABit`.
