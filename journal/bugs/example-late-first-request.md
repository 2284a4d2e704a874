# The Node.js example failed a body that waited 10 s before its first request

**Found** as a lead, and reproduced on real processes. With a timeout of 30 s, a body that waited 12 s ran three times, and failed with `UNAVAILABLE`.

**Cause.** The session opened the stream before it ran the body. A gateway learns the timeout from the first request, and waits only 10 s for that.

**Fix.** The first request opens the stream, and carries the time that remains then. If none remains, the transaction fails without a request.

**Tests.** `reservations.test.js`: "opens no stream before the first request of a body" and "sends no first request after the timeout".
Both fail without the fix. In the rerun, the body ran once and committed.

**Cost.** None was measured.
