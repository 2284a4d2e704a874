# A damaged log tail looked like a torn write

**Found by** an independent tester, on real processes. With node 3 down, a commit reached nodes 1 and 2, which were stopped with SIGTERM. The last
sector of node 1's log was overwritten. Nodes 1 and 3 started, `status` named `node confirm-disk` for both and mentioned no damage, and after the
confirmations the commit was gone, also from node 2.

**Cause.** Recovery took everything after the last valid batch for a torn write. Nothing outside that batch said that it had been synced.

**Fix.** The file `end` beside the segments holds the sequence number of the last synced batch. It is overwritten after each sync, before any
acknowledgement, but synced only when the log opens and closes. So it is exact after a stop or a crash of the process, and a lower bound after a power
loss. A log that ends before it has lost entries: its replicas catch up before they vote, and cannot be confirmed.

After a power loss, the last batch may be newer than the record, and then its damage cannot be told from a torn write: the two leave the same bytes.
Syncing the record too would put a second sync in series on each commit. So after any stop without a final record, `status` and `confirm-disk` say that
the tail was discarded, until the replicas are admitted again. They say so even if no invalid bytes were seen, because a recycled segment has stale
bytes there anyway, and a lost sector may read as zeros.

**Rejected.** An end mark after the last batch, in the segment: the same damage takes both.

**Tests.** `LogDamageTest.reportsDamagedLastBatchAfterStopAndAfterKill`, `reportsLastBatchThatIsDamagedAfterARecovery` and
`remembersUnverifiedTailAcrossCleanStops`; `DiskFaultTest.ignoresConfirmationAfterUnwitnessedDamageOfLastBatch`; the texts in `DiskFaultProcessTest`.

**Cost.** One write of 21 bytes to the page cache per batch. With 1 or 2 replicas, a node now stops at such damage, as at any other lost entry.
