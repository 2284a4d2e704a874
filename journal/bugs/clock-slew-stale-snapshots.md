# Snapshots missed commits after one node slewed its clock

**Found by** an independent tester. A node corrected 150 ms at chronyd's default rate of 1/12. Afterwards, 3 of 57 snapshots missed a commit that was 20 ms old.

**Cause.** A slew also accelerates the monotonic clock, which extended each logged time at 63/64 of its rate, and so past all wall clocks.
That time was logged again. On an idle loop, samples of 500 ms ago had the same error.

**Fix.** A logged time is extended at 7/8, which stays below real time at Linux's maximum slew of 1/10. Only a lower bound of the median is logged or exchanged.
A loop that corrects its time stays at the short tick interval. The client allows the same drift before an acknowledgement.

This also fixes three findings from reading the code:

| Finding | Test |
|---|---|
| A node with a fast clock logged the upper end of its samples, up to a round trip ahead. The lead outlasted the step that corrected the clock | `ClusterClockTest.logsNoErrorOfLooseSamples` |
| The samples of an idle loop were too far apart to confirm a step, so a slow clock stayed wrong | `ClusterClockTest.correctsSlowLocalClockOfIdleLoop` |
| A forward jump of most clocks by 45 s lasted 48 minutes. It now lasts 6 | `ClusterClockTest.continuesFromLoggedTimeUntilWallClocksCatchUp` |

**Not fixable.** During a move inside a zone with fast clocks, beside a dead node, a loop sees two fast clocks and one correct one. It cannot tell that from
two correct clocks and one slow one, which it must outvote. Half of the four clocks are wrong then, which the guarantees exclude. Retentions still hold by elapsed time.

**Test.** `ClockErrorTest.followsNoSlewOfOneNode`.

**Cost.** A delayed acknowledgement waits 1/7 longer than its bound instead of 1/63. With the default bound nearly none is delayed.
