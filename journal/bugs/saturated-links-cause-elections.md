# Saturated replication links caused elections

**Found by** a review of the fault tests, in the simulator.

**Symptom.** A burst over slow links changed leaders 9 to 16 times. In 4 of 16 seeds, the goodput or the recovery missed the limits of `OverloadTest`.

**Cause.** Followers deposed a leader whose entries were 60 ms slower than its pings, although their own entries queued too.

**Fix.** A follower ignores that report for 1 s after its own entries were delayed on all links. All 16 seeds pass, and 14 have no election.

**Test.** `OverloadTest.keepsLeadersIfAllReplicationLinksAreSaturated`.

**Cost.** During such a congestion, followers also ignore a leader's report that it receives no pings.
