# The idle loops of a proxy lost the cluster

**Found by** an independent tester, who replaced all three nodes within 15 s. A busy session continued, but 3 of 4 new sessions failed until the proxy restarted.

**Cause.** Each loop had its own cluster map, which an idle loop reloads every 45 s.

**Fix.** The loops share the latest map.

**Test.** `MemberLocatorTest.findsANodeThatOnlyAnotherLoopOfTheProxyHasSeen` fails with one map per loop.

**Open.** A proxy or session without any traffic still misses such a replacement, because nodes send no map unasked. That would be a new message.
`findsANodeAfterAllKnownOnesHaveLeftBetweenTwoReloads` is expected to fail.

**Cost.** No change of a format or protocol. The speed was not measured for this fix alone.
