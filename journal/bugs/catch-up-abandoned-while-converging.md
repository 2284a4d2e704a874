# A receiver of a snapshot was abandoned while it caught up

**Found by** the simulator, with seed 1905307 of `54dd0cf3`, and traced by a reviewer: the lag had fallen from 1,032 to 266 entries.

**Cause.** The leader released the log at a fixed deadline after the snapshot, so the target needed another one, four times.

**Fix.** The deadline is extended as long as the lag has decreased since the previous one. A receiver that cannot keep up still releases the log.

**Test.** `SnapshotProgressTest.needsOneSnapshotAlthoughCatchUpTakesLongerThanIt`.

**Later.** An unrelated change of the simulated timing made that test fail. The lag had fallen to about 230 entries, but rose during one extension of 2 s, and the second
snapshot took over a minute. Each extension now lasts as long as the first deadline, which includes the duration of the snapshot.
