# Replicas with a feed had different headers after an upgrade

**Found by** the simulator, in 5 of 6 seeds with both an upgrade and `FeedProbe`, whose feeds are idle after one change. The build ran no seed with both a feed and an upgrade.

**Cause.** The highest version of the open record was not reset with the record. Format 6 does not store it and format 7 does, so a replica that had restarted before the finalization wrote 0. No change or cursor was affected, but a comparison of replicas failed.

**Fix.** It is reset with the record.

**Test.** `SimulationTest.passesSeedsWithAChangeFeedAcrossAnUpgrade`.
