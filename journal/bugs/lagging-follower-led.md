# A follower led before it had applied its log

**Found by** an independent tester, as a lead: a follower that had just restarted led three shards, and served none for 2 s.

**Cause.** A leader serves only once it has applied its whole log. A planned transfer waited for the target's applied index, but an immediate transfer checked only its stored log, and an election nothing.

**Fix.** A replica *lags* until it has applied what it knew to be committed 100 ms earlier (`ApplyLagDetector`), and reports that in its heartbeat responses. A lagging follower is the target of no transfer, and campaigns last.
It can still win, because its log may be the longest. It then hands over to the first follower that holds that log and does not lag.

**Rejected.** Raising the loop's reported delay needs no new field, but that delay also paces the catch-up, and covers all shards of the loop.

**Tests.** `ApplyLagTest` has a case for the transfer, the election and the handover.

**Cost.** One byte per heartbeat response, in format 7. A node of 0.3.0 counts as current. If both followers lag, an election starts up to 60 ms later.
