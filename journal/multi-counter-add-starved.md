# A transaction that added to several busy counters starved

**Found by** an independent tester. Bookings with a round trip of 50 ms each read one of 24 counters. An add to all of them timed out in 4 of 6 calls.

**Cause.** The [claims of blind writes](starving-blind-writes.md) omitted adds. The prepare waited for one counter at a time, while younger readers took the others.

**Fix.** After two conflicts, an attempt claims those counters too, with shared intents. Exclusive ones were tried: in the simulator, 100 such attempts then lowered
the commits on their counters from 1,784 to 236 in 300 ms. With shared ones they were 1,750.

**Test.** `CounterContentionTest`. Its first case fails without the fix, and its second with exclusive intents. The tester's three calls now commit in attempt 3, within 303 ms.

**Cost.** Such an attempt takes one more round trip, and younger writes of its counters wait for its vote. If the bookings also write the counters, it waits for each in turn:
that took 1.8 to 2.5 s, during which about 120 bookings per second committed.
