# A returning follower deposed a healthy leader

**Found by** an independent tester, as a lead: a leader lost all shards 57 ms after a follower had returned. In the simulator, a follower returned from a pause of 1 s, and the leader stalled for 40 ms
within the next 20 ms. That caused 6 to 12 elections in 4 of 12 seeds, and none without the follower's pause.

| Cause | Fix | Test in `StableLeadersTest` |
|---|---|---|
| The leader's queued pings said that it received nothing from the follower. The follower took that for a one-way link, withheld the leader's entries, and campaigned | A loop ignores such reports for one election timeout after its own stall | `followerDoesNotCampaignAfterItsOwnPause` |
| The other follower refused that short log, and then campaigned itself after half a timeout or one slow round trip. The returning follower granted its vote | A refusal skips only the wait for the rank, and no longer the evidence | `keepsLeaderThatStallsBrieflyWhileOneFollowerCampaigns` |

**Cost.** The second fix alone slowed the failover from a slow link, whose followers detect it at different times. [A healthy candidate's evidence](slow-link-failover.md) therefore still counts.
