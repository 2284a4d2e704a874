# `status` reported an outage that only one sample showed

**Found by** CI, in `ClientCommandsTest.printsTheStatus`: two shards of a healthy, new cluster had "no leader". The nodes' logs were not kept, so this cause is inferred from the code.

**Cause.** Nodes answer at different times, so a shard whose leader moves can seem to have none. `StatusSampler` therefore sampled again, but stopped once any shard had been
*unsettled* twice, which one late ping already is. It then printed the last sample, whatever else that showed.

**Why leaders move in a new cluster.** The first guess was an election after a stall of a cold loop. 14 new clusters were therefore sampled every 20 ms for 6 s, at a load average of 100 to 123 on 32 cores.
In 7, some shards were not at their preferred leaders after the start, and returned to them by a transfer in that time. In one, those were shards 0 and 4, as in CI. One cluster also had an election,
against a leader that counted as impaired. Of 3,117 samples, 9 showed an unavailable shard, and such samples of one shard were at most 38 ms apart. The election timeouts are therefore unchanged.

**A wrong fix.** The next version sampled for 2 s while anything was unsettled. That hid every real outage under 2 s, and its test was changed to expect that.

**Fix.** An outage is reported as soon as the same shard is unavailable in two consecutive samples, 200 ms apart. Late pings and candidates only cause further samples, ten at most.

**Tests.** `StatusTextTest.reportsNoOutageThatOnlyOneSampleShows`, and `samplesAgainDuringATransferButReportsAnOutage`, which has its original assertion again.
