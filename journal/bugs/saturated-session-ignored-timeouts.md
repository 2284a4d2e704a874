# A saturated session ignored its timeouts and exhausted its heap

**Found by** an independent tester, on real processes.

**Symptom.** Application threads started 80,000 asynchronous transactions per second on one session. Calls with a timeout of 1 s ended after up to 9.5 s,
about 4,900 outcomes were unknown, and the client ran out of heap.

**Cause.** Each call was a task of the session's loop, and an iteration runs all tasks that are queued at its start. When calls arrived faster than the loop started them,
each iteration was longer than the previous one, and replies and timers waited for it. Admission runs on the loop, and so came too late to bound the tasks.

**Fix.** New transactions and snapshot reads of other threads wait in a `StartQueue`. The loop takes a slice of it per iteration. The queue has a bound, and sheds
on the calling thread once it keeps growing. A refused idempotent request is unsettled, as in any overload. The gateway makes its calls on the loop, and `--max-calls` bounds them.

**Result.** A new JVM with 1 GiB on 3 cores, and one node on 2 cores, of a busy machine. Single runs, unless stated.

| Load | Before | After |
|---|---|---|
| 80,000 per second for 15 s, timeout 1 s | `OutOfMemoryError` | Two runs: 231,482 and 274,116 commits, 0 and 27 unknown, the slowest call 992 and 1,090 ms |
| 100,000 updates at once | All commit in 6.8 s | All commit in 4.5 s |
| 100,000 blind writes at once | All commit in 6.3 s | All commit in 3.3 s |
| 150,000 updates, 20,000 at a time, the node on 1 core | All commit in 15.6 s | All commit in 14.5 s |

Starting only the oldest calls left 1,106 outcomes unknown in the first load, because they had 250 ms left. Expiries do not count as growth: a fixed concurrency
would then start the shedding, and sustain it.

**Tests.** `SaturatedSessionTest`, `StartQueueTest`, `SessionLoadTest.shedsNoCallsThatOnlyMoveOutOfTheStartQueue`.

**Cost.** A future can have failed when it is returned, so a callback that repeats the call without a backoff recurses. Calls wait behind an earlier burst of their session.

**Limit.** With a timeout of 100 ms, calls expire before the queue has grown, and the first load had 88,027 commits and 61 unknown outcomes.
See [the open bug](short-timeouts-lower-goodput.md).
