# A delayed pin request undid a confirmed renewal

**Found by** an independent tester. The first copy of a pin's creation reached the leader 0.15 s late, after the renewal, and set the old expiry. After a release it created the pin again.
By the code, and then in the simulator, a late drain undid its cancellation, and a late join added a removed node again.

**Cause.** These requests are idempotent, but do not commute with later ones, and nothing ordered them.

**Fix.** They are `Request.Guarded`: the leader serves one only with a nonce that it has chosen since the last change. Otherwise it replies with the nonce, and a caller that still waits repeats its request.
The nonces start at a random value in each term, so no stored format changes. [Protocol](../../docs/protocol.md#delayed-requests) lists the guards of the other requests.

**Rejected.** Sequence numbers: any session may renew a pin, and a released pin would need a record for an unbounded time. The later of two expiries: `renew` may also shorten a pin.

A renewal that fails may have reached some shards. That keeps no data for less time than either duration, and the manual now says so.

**Test.** `DelayedRequestTest`.

**Cost.** One more round trip for each of these calls.
