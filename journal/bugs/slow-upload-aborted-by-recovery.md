# Recovery aborted every attempt of a slow upload

**Found by** an independent tester. Over 20 Mbit/s, a transaction with a small row on one shard and 4 MiB on another never committed.

**Cause.** The first shard voted at once, and resolved its vote after a delay that assumed 10 MB/s. The second had no record yet, and logged a rejection.

**Fix.** It logs none while [the upload progresses](../upload-progress.md), which also lists the costs. On real processes, four of four transactions then committed in their first attempt, in 1.8 to 2.4 s.

**Tests.** `StarvationTest`: `commitsASlowUploadToTwoShards`, `commitsASlowUploadBelowTheSizeOfAReservation`, `releasesKeysWithinASecondAfterAnUploadStops`. Each fails without the fix.
The first one had delayed its frame without any sign of progress, like a dead client. It keeps that delay and its limits, and now reports a part every 100 ms.
`BlockedReadTest.holdKeys` now lets reservations pass, because a large commit no longer holds keys while a participant is silent from the start.
