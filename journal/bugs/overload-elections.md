# The start of a burst caused elections

**Found by** a review of the fault tests, in the simulator.

**Symptom.** A burst of 1,000 blind writes caused elections in 20 of 32 runs, and bursts from many sessions or over slow links in 4 of 64. One node then led two
shards of three, and the goodput fell to between a quarter and two thirds.

**Causes.**

- No node can refuse a prepare, and a threshold arrives only with a reply. So all blind writes of a burst reached the leaders at once.
- Pings wait behind the burst. Followers took the long round trip for a slow link and deposed the leader, or the leader handed over for the same reason.

**Fix.** Commits without reads have a slow start (`BurstBudget`). A loop that throttles its own requests deposes no leader for its round trip,
and reports a peak delay of at least 6 ms.

**Tests.** `OverloadTest` runs each case on eight seeds, and requires that these bursts cause no election. 64 runs of each of the three had none.
`AdmissionTest.doublesBurstOfBlindWritesWithEachRoundOfResults` fails without the slow start.

**Cost.** After an idle time, 1,000 simultaneous blind writes of one session take six rounds of commits. While the followers are overloaded too, a leader with a
slow link is replaced later: by its own transfer above a round trip of 72 ms, and otherwise by the comparison of health.
