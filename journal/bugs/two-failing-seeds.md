# Two of 30,000 seeds failed

**Found by** a developer, who ran the seeds from 7,400,000 on `53a8cfa7`. Neither was a wrong result. Each seed passes on `678d0f45` with its fix.

## 7411191: a pin of 25 s expired early

**Cause.** The checker was wrong. Low disk space ended the pin, as documented, and the checker excuses that if a server has counted it. The leader was the
process of a cloned volume, whose counters the simulator left out while it ran.

**Test.** `PinDiskSpaceTest.countsAPinThatASecondProcessOfANodeHasEnded`.

## 7417944: the moves of a drain did not finish

**Cause.** The seed draws `maxInFlightBytes=33170` and `maxBacklogBytes=2350`. A follower drops appends above its backlog limit, and the leader notices a
dropped tail only after an election timeout. The new replica thus stored a fourteenth of each window, fell behind the log, and needed one snapshot after
another. Production has the same order of the limits on a node with many replicas: the backlog limit shrinks to 1 MiB, and the window was always 4 MiB.

**Fix.** The window is at most half of the backlog limit. A changed window changes the whole trace, so a pass of the seed alone proves little. The seed also
passes if the new window applies only once the faults have stopped.

| Window in the scripted test | Entries sent, of 200 |
|---|---|
| `maxInFlightBytes`, ten times the backlog limit | 1,327 |
| The backlog limit; the commit of one window then fills the backlog of unapplied entries | 290 |
| Half of the backlog limit | 200 |

**Rejected.** Halving the window after a loss would also cover a follower with less memory than its leader, but adds state to each stream. Such a
follower still stores at least 1 MiB per election timeout.

**Test.** `ReplicationTest.sendsEachEntryOnceIfBacklogLimitIsBelowInFlightLimit`. A first version only bounded the lag under a steady load, and passed
without the fix.
