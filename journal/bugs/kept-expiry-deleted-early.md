# A row that kept its expiry time was deleted early

**Found by** an independent tester. After the cluster time had stepped forward by an hour, `putUntil(key, value, row.expiryTime())` deleted a hold with 28 minutes left within 2 s.

**Cause.** Only the index entry has the due time in elapsed time. The update got a new entry, computed from an expiry time that the step had passed.

**Fix.** If the transaction has read that expiry time from the same key, the write is marked and gets no entry. A due entry deletes any version of its key with the same expiry time.

| Rejected option | Reason |
|---|---|
| Delay each `putUntil` by the sum of recent steps | A shard cannot tell a step from an outage, so each outage would make later rows late |
| Only require the wall clock too | It is wrong during the step, and afterwards TTLs in the new time would be late by the step |
| Order the index by expiry time | Each pass after a step would read all protected entries again |
| A second index by key | Doubles the cost of every TTL |

The first fix left the tester's second case: `putUntil` with the application's wall clock plus 30 minutes, which the cluster time had passed. Such an entry now also waits for the leader's wall clock.
That is checked in each pass instead of being stored, so a wall clock that is behind delays rows only while it is. Meanwhile each pass reads those entries again.

**Tests.** `RowExpiryTest.keepsTheRestOfATtlThroughUpdatesAfterAStepOfTheClusterTime` and `waitsForTheWallClockWhileTheClusterTimeIsAhead`.

**Cost.** The leader loads the value of a row that was written again, when an earlier entry of it is due.

**In the same class**, 500 keys that an outage held delayed all other expiries of their shard by 18 s or more, because a page was halved one transaction after another. The halves now run at once, which logs about two rejections
per held key in each pass. `RowExpiryTest.deletesALaterRowInTimeWhileAnUndecidedVoteHoldsManyDueOnes` shows it.
