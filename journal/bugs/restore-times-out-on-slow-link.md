# A restore over a link with a round trip of 1 s did not finish

**Found by** a rerun of an independent tester's script for another bug, on `38b4126d`. Machine 0 of a restore reached the cluster through a proxy, behind a relay that delays its requests by 1 s. It wrote no row in 120 s, and exited with
`the read timed out on shard 1`. The script had passed on `323e55bf`.

**Cause.** The message misled: no read was slow. Each attempt aborted with `SHARD_UNAVAILABLE` for another shard, and the call's timeout happened to end during a read.
A default snapshot now asks all shards, with a timeout of 1 s. Meanwhile the router starts to probe a silent shard, also with 1 s. Each probe expired just before its reply, and the next one continued the silence.
Commits refuse an unavailable shard, so no request with a longer timeout could end that state. The wait for the format version and the session's name, which were suspects too, only cost a round trip each.

**The same kind.** A snapshot failed on each changed key, because all shards counted as silent. The queries for the time and the map, and a proxy's search for a node, had fixed timeouts of 0.2 to 3 s.
TCP, TLS and the handshake shared 3 s, and a connection was closed if its first map took 5 s.

**Fix.** `ShardRouter.extendTimeout` raises each internal timeout to five times the lowest recent latency. The first estimate comes from the connection. Replies to expired requests count too, so a link may also slow down later.
Each step of a connection has its own 3 s, which limits the round trip.

| Rejected | Why |
|---|---|
| Removing the limit of 500 ms from the expected delay | One stalled reply would delay the next failover |
| Doubling a probe's timeout | It would delay the end of a real outage, and not help the first snapshot |
| Measuring from the answered copy of a request | After the replacement of a silent connection, the reply to the first copy looked immediate |

**Test.** `DistantClientTest`, of whose 36 cases 10 fail without the fix, and `ProxyTlsTest.connectsOverALinkWithALongRoundTrip`. The script passes again.

**Cost.** None while any reply takes under 60 ms. If all replies of the last second took over 200 ms, an outage is detected later than after 1 s.
Calls can still fail during the first few round trips after a link slows down, which look like an outage. A first attempt can also abort if one prepare needs a redirect, and so arrives seconds after the others.
