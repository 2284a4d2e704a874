# Sessions and proxies never left a replaced machine

An independent tester cut a node from its peers, and moved its host name to a new machine. Running sessions, and all sessions of a proxy, timed out on its shards for over 75 s.

**Cause.** The router noticed the contradiction, but closed only one stream. The next stream reused the responsive socket, which other streams kept open.

**Fix.** The router refuses the stream, which retires its socket for new streams. A proxy passes that on to its own socket. The tester's sessions now recover within 2 s each.

**Test.** `MultiplexingTest.replacesAResponsiveSocketAfterItsUserHasRefusedAConnection`.
