# A node that accepts no connection receives leaderships

**Found by** an independent tester, who restarted node 1 of 3 behind a firewall rule on its port. It led 3 of 7 shards again, and they stopped serving until it was killed.

**Cause.** The lowest endpoint opens all its replication connections, so its peers find it healthy. Clients and relays need a connection to its port.

**Open.** No fix was tried. Either relays must use the replication connection, or a leader that no relay reaches must hand over.

**Test.** `UnreachableLeaderTest.servesAllShardsAfterARestartBehindAFirewall` is expected to fail.
