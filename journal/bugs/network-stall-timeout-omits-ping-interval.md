# The timeout for stalls of the network omitted the ping interval

**Found by** `FailoverTest.toleratesLongerNetworkStallsAfterAShortOneButStillFailsOver`, whose seed 2 began to fail after an unrelated change.

**Cause.** The timeout was twice the longest stall, but is compared with a silence, which also has the interval before the stall. A stall of 52 ms is measured as 42 to 52 ms, and so gave a timeout as low as 81 ms.

**Fix.** The timeout includes one ping interval, and still is at most 90 ms. The test is unchanged. Of 50 seeds, 2 have an election instead of 5: its stalls remain within a few milliseconds of the timeouts.

**Second fix.** Seed 2 failed again later: its stall was measured as 33 ms, which gave a timeout of 76 ms. A stall is measured from the first ping that it delays, so one interval is now added before the doubling too.
The second stall then caused no election in 39 of 39 seeds. In one more, the first stall already did.

**Cost.** For minutes after a measured stall of 18 to 45 ms, a failover is up to 25 ms slower.
