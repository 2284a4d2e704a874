# An interrupted thread spun while it waited for a session's lock

**Found by** a review of the code. It was reproduced only in a unit test.

**Cause.** `PollingLock` pauses with `parkNanos`, which returns at once while the interrupt status is set. So the waiter used a core until the holder left its section.

**Fix.** The waiter clears the status, and restores it once it has the lock. `EarlyCompletion.awaitEnd` is unchanged: it polls every 20 µs anyway, for a section that never blocks.

**Test.** `PollingLockTest`, which fails without the fix.

**Cost.** None was measured.
