# A slow link restarted large frames until the timeout

**Found by** an independent tester. A read of 4 MB that needed 6.4 s on the client's link failed at its timeout of 28 s.
With three nodes, one that needed 3 s failed at 10 s.

**Cause.** Only a complete frame ended a connection's silence. Meanwhile the client repeated the request, had followers relay it, and replaced the connection after 5 s.

**Fix.** Each part of a reply ends the silence, and a request is not repeated while a slow reply arrives. Both stop once all requests that preceded the reply
have expired, so an abandoned reply does not occupy the connection.

**Tests.** `SlowLinkTest.receivesASlowReplyWithoutAResendOrARelay` fails without the fix. In one rerun each, the tester's read took 6.4 s, and that on three nodes 3.2 s.

**Cost.** One clock read for each reply and each part; the speed was not measured. If only the link to the leader is slow, a reply stays on it instead of being relayed.

**Open.** A session sees no progress of its own request, because a node grants all credit for it at once, or of a reply on its way to a proxy. That would be a new message.
The tester's commit of 16 MB still took 12.9 s instead of 6.4 s. `keepsTheConnectionDuringASlowTransferWithoutReceivedBytes` is expected to fail.
By the code, gaps of over about 80 ms between parts, which is under about 3 Mbit/s, still cause relays.
