# A transaction that added to several busy counters starved

**Found by** an independent tester. Bookings with a round trip of 50 ms each read one of 24 counters. An add to all of them timed out in 4 of 6 calls.

**Cause.** The [claims of blind writes](starving-blind-writes.md) omitted adds. The prepare waited for one counter at a time, while younger readers took the others.

**Attempt (`2ad3ede1`), reverted.** After two conflicts, an attempt claimed those counters too, with shared intents. The tester's calls then committed in attempt 3, within 303 ms.
Exclusive intents were rejected: in the simulator, 100 such attempts lowered the commits on their counters from 1,784 to 236 in 300 ms. With shared ones they were 1,750.

A second tester ran 128 threads that each added to 3 of 8 counters, and overwrote the counters briefly. With the change, the commits fell from about 1,500 to mostly under 100
per second for 5 s or more, and over 11,000 calls were refused in two runs. Without it they recovered within 2 s. That is the more common load.

**Open.** A fix needs an intent that holds back readers, but no other add. The first case of `CounterContentionTest` is expected to fail.
