# A slow link restarted large frames until the timeout

**Found by** an independent tester. A read of 4 MB that needed 6.4 s on the client's link failed at its timeout of 28 s.
With three nodes, one that needed 3 s failed at 10 s.

**Cause.** Only a complete frame ended a connection's silence. Meanwhile the client repeated the request, had followers relay it, and replaced the connection after 5 s.

**Tried and reverted** (`3879fc02`). Each part of a reply ended the silence. The two reads then took 6.4 and 3.2 s. But a second tester limited only the leader's links, to 8 Mbit/s:
no relay started, so one read of 4 MB stalled the session's small transactions for 4.2 s instead of 0.3 s. That breaks the failover time, which matters more.

**Open.** A fix would relay only the requests behind the slow reply. A session also sees no progress of its own request, or of a reply on its way to a proxy; that needs a new message.

**Test.** `SlowLinkTest` is expected to fail.
