# After one slow callback, the start queue refused batches forever

**Found by** an independent tester of the [start queue](saturated-session-ignored-timeouts.md), on real processes.

**Symptom.** A thread started 2,000 transactions every 250 ms. After one callback had been busy for 3 s, 15% of all later calls were refused.

**Cause.** Each batch exceeded the 1,024 calls of a queue that sheds, and so renewed the shedding, although the queue was empty in between. Admission then shed too.

**Fix.** An empty queue ends the shedding. Admission sheds with the queue only if over 16,384 attempts wait.
The tester showed that 8,000 calls were then still refused around the stall. A stall of the loop now counts as one step of growth, and none is refused.

**Tests.** `SaturatedSessionTest.acceptsABurstOnceAllQueuedCallsHaveStarted` and `refusesNoCallDuringAStallOfItsLoop`, `SessionLoadTest.shedsWithTheStartQueueOnlyIfManyAttemptsWait`.

**Cost.** If the callers pause in a lasting overload, the queue grows again for up to 2 s. At 80,000 calls per second with a timeout of 1 s, 339,005 committed in 15 s,
51 were unknown, 77 timed out, and the slowest took 1,140 ms.
