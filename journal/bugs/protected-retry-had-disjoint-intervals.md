# A protected retry starved on the waiters of its own intent

**Found by** an independent tester. A transaction read a hot key, and wrote 1 MiB and a frequently read key on another shard. Each attempt aborted with `DISJOINT_INTERVALS`.

**Cause.** A vote that reads a key with waiting writers gets an `upper` shortly after the present, so that they need not wait for its decision. The retry's own intent created those waiters, and the other shard voted later, above its latest read.

**Fix.** From the third attempt on, a vote has no such bound. The attempt number also covers readers that only share the intent, and clients of 0.3.0.
On real processes, four of four calls had failed after over 40 aborts. Four of four then committed in their third attempt, in under 0.5 s.

**Test.** `StarvationTest.commitsALateWriteOfAKeyWithReaders` fails without the fix.

**Cost.** The next writer of the key waits for the decision of such an attempt. In three alternating pairs of `bench reservation --skew 0.99`, the hottest key committed 45, 88 and 81 times a second before, and 152, 82 and 61 after.
The shared machine moved the median commit between 3 and 11 ms, so these runs cannot show a cost below about a quarter.
