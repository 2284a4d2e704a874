# Reads of 31 KB exhausted a node's heap

**Found by** an independent tester. A node of 1,024 MiB with two loops exited under single-key reads over a limited link, without a fault. Values of 40,000 bytes did not end it.

**Cause.** A read counted 1 KiB per key, and only a lookup of 32 KiB or more reserved its bytes. Unsent replies refused new requests, but not the 8,192 per loop that were already admitted: 254 MB against a budget of 16 MiB.
[Earlier attempts](unread-replies-and-stalled-peers.md) had paused the client, and then also its requests.

**Fix.** Every lookup reserves its bytes. The small ones have their own window without a rate limit, and wait while their connection would refuse a request.

**Test.** `RequestDispatcherTest.boundsTheBytesOfSmallLookupsAndOfTheirUnsentReplies`.

**Cost.** One allocation for each read from the store. A read from the row cache is unchanged: its values have at most 4 KiB, so it can still take four times its estimate.
