# A session's loop waited for monitors behind virtual threads

**Found by** the author of the [start queue](saturated-session-ignored-timeouts.md), on real processes.

**Symptom.** An application started 50,000 virtual threads per second, each with one blocking transaction. Nothing committed for 9 s, and one of two runs exhausted its heap.

**Cause.** A monitor wakes one waiter at a time. If that is a virtual thread, the others wait until it gets a carrier, although the monitor is free. The loop waited so for the
start queue, and the callers for the older monitor of the watchdog.

**Fix.** Both, and the session's own lock, are now a `PollingLock`, which has no queue of waiters. In two runs of 12 s, 149,355 and 153,942 transactions committed.

**Test.** `StartQueueTest.letsItsLoopPassAVirtualThreadWithoutACarrier`.

**Cost.** A waiter polls, with pauses of up to 10 ms. With the start queue and this lock, 500 platform threads ran 36,000 and 41,000 read-only transactions per second on a busy machine,
against 42,000 and 46,000 without both.

**Limit.** In the first seconds of that load, on 3 saturated cores, calls with a timeout of 1 s still returned after up to 5.5 s.
See [the open bug](virtual-threads-return-late.md).
