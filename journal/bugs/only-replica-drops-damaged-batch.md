# With one replica, a damaged last batch vanished silently

**Found by** the analysis of [damaged log tails](../damaged-log-tail.md). It was not shown on a real disk.

**Cause.** After a power loss, the file `end` may lack the last synced batch, whose damage then passes for a torn write. With other replicas the node becomes suspect, and they supply the batch. A single one served without it.

**Fix.** With one replica, `end` is synced after each batch, before any acknowledgement. The node then refuses to start, as after any other lost entry. No fix can restore the only copy.

**Cost.** A second sync in series for each commit of such a cluster. That analysis measured 162 to 232 µs for it, beside 164 to 236 µs for the first; it was not measured again.

**Test.** `TornSectorTest.reportsDamagedLastBatchOfTheOnlyReplicaAfterAPowerLoss`.
