# `restore --abandon` failed on almost full disks

**Found by** an independent tester's reading of the code. After a restore had filled three disks of 450 MiB, `--abandon` failed with `SNAPSHOT_TOO_OLD` with 50, 100 and 200 MiB free.
The cluster stayed locked.

**Cause.** The deletion read one pinned snapshot. Below the disk reserve a pin lasts 40 s, and below half of it 3 s.

**Fix.** It continues at its cursors in a new snapshot. The shards refuse its reads and writes once another run has taken or removed the lock, so it cannot reach an application's rows.

**Tests.** `finishesAbandonmentAlthoughEachPinEndsEarly`, which fails without the fix, `deletesNoRowsOfApplicationsWithALaterPin` and `endsAbandonmentIfNoPinServesAPage` in `RestoreTest`.

**Cost.** None was measured.

**Limit.** Nodes that a full disk has stopped serve no deletion. The command names that cause.
