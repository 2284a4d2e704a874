# The query for the cluster time erased a known outage

An independent tester let a session see the outage of a shard, idle for 35 s, and write blindly to that shard and a healthy one. The outcome was unknown, and the healthy key stayed held.

**Cause.** `ServerTimeQuery` sent `GetClusterMap` on the route of the first key. A follower answered, and the route took that for the end of the outage.

**Fix.** The query goes to a shard without a known outage. If there is none, it is a probe, which only a leader answers. A follower's redirect still reports the time.

**Test.** `OutageIsolationTest.keepsAKnownOutageIfTheTimeQueryGoesToItsShard`.
