# Two threads in one session, and a stack overflow inside the client

Independent testers found these on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| With `orTimeout` in a `connectOnLoop` session, a committed row held protocol bytes, or the loop's thread died | Such a session took every thread for its loop. The JDK's timer thread released intents into the buffer in which the loop was encoding a prepare request | The session compares threads, like its futures. Other threads queue a task |
| A recursive blocking body deadlocked its session, or the session sent malformed frames afterwards | A blocking caller ran loop code on its own stack, under the loop's lock. The overflow skipped the unlock, or interrupted the encoding of a frame | Removed: every call of another thread is a task. That also ends the risk that a virtual thread unmounts under that lock |
| An error inside an operation that a callback had started was swallowed by the callback's future, and the session went on | Only errors that reached the top of the loop closed the session, and none did under `connectOnLoop` | Any such error disables all connections at once, closes the session, and reaches the loop's owner. A frame whose encoding throws is removed from its buffer |

Callbacks on the loop still call the client on their own stack, and queueing a task can overflow too. So each call first pushes 400 small frames (`StackReserve`).
An application's overflow then occurs there, before any shared state changes, and fails only its own call.

The server kept inline tasks for its log thread, which has a shallow stack without application code, until its loops could [share a thread](shared-threads.md).

**Cost.** A blocking call wakes the loop again. When the inline path was added, it and a change to the proxy together saved 31 of 345 µs per commit with virtual
threads (`blocking-sessions.md`).

**Tests.** `CancellationTest.sendsNoFrameOnAnotherThread`, `BlockingApiTest.survivesAStackOverflowOfABlockingCaller`,
`FailureIsolationTest.survivesAStackOverflowAtEachDepthOfACall` and `reportsTheIdOfACommitAndSendsNothingMoreAfterAnInternalError`.

## Every call is a task

**Problem.** On the loop, a cached read completed before its call returned. So a loop of `getAsync(key).thenCompose(next)` recursed, and a transaction of 1,000 keys failed with
`StackOverflowError`. `StackReserve` only made that overflow harmless, for 1.7 µs per call (a figure of the design review).

| Option | Result |
|---|---|
| Defer only a result that is complete at once | Ends the recursion. But frames are still encoded on the application's stack, and after an overflow there, the handler that closes the session can overflow too |
| Run each operation as a task, also on the loop's thread | Chosen. The session's state changes only at the bottom of the loop's own stack, so `StackReserve` is deleted |

Only the submission of a task remains on the caller's stack, and Netty's is not safe there. Without the reserve, `survivesAStackOverflowOfABlockingCaller` hung in 15 of 60 runs.
Thread dumps showed two causes:

- Netty marks the loop as awake, and overflows before it writes the `eventfd`. No later task wakes the loop. A timer of 1 s in each session of `connect` now ends that wait.
- `DrainingIoLoop` overflowed before it decremented its count of submissions, and then never terminated. It no longer waits for that count after an overflow.

With both, 50 of 50 runs passed, and one more without the JIT compiler. An overflow between the two stores of Netty's task queue would stall the loop, which then sends nothing. No run showed that.

**Cost.** One task per call on the loop, and one wake-up per second in an idle session. `join` of a cached read on the loop now throws, like that of any other read.

**Test.** `AsynchronousLoopTest`.

## Callers run the loop again

[Blocking callers](blocking-sessions.md#the-caller-runs-the-loop) now run whole iterations, which reopens the second row of the first table. Three things differ from the removed inline path.
A role is released by one store in a `finally`, which cannot overflow. A caller first probes about 16 KiB of its stack, for 1% of the profile, and leaves the loop to the background thread if that
fails. Any error in an iteration still closes the session. The session's tasks are in a lock-free queue, and every wait ends within 1 s, which replaces the timer above.
