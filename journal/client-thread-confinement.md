# Two threads in one session, and a stack overflow inside the client

Independent testers found these on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| With `orTimeout` in a `connectOnLoop` session, a committed row held protocol bytes, or the loop's thread died | Such a session took every thread for its loop. The JDK's timer thread released intents into the buffer in which the loop was encoding a prepare request | The session compares threads, like its futures. Other threads queue a task |
| A recursive blocking body deadlocked its session, or the session sent malformed frames afterwards | A blocking caller ran loop code on its own stack, under the loop's lock. The overflow skipped the unlock, or interrupted the encoding of a frame | Removed: every call of another thread is a task. That also ends the risk that a virtual thread unmounts under that lock |
| An error inside an operation that a callback had started was swallowed by the callback's future, and the session went on | Only errors that reached the top of the loop closed the session, and none did under `connectOnLoop` | Any such error disables all connections at once, closes the session, and reaches the loop's owner. A frame whose encoding throws is removed from its buffer |

Callbacks on the loop still call the client on their own stack, and queueing a task can overflow too. So each call first pushes 400 small frames (`StackReserve`).
An application's overflow then occurs there, before any shared state changes, and fails only its own call.

The server keeps inline tasks. Only its log thread uses them, on a shallow platform stack without application code, and any error stops the node.

**Cost.** A blocking call wakes the loop again. When the inline path was added, it and a change to the proxy together saved 31 of 345 µs per commit with virtual
threads (`blocking-sessions.md`).

**Tests.** `ComposedStageTest.sendsNoFrameOnAnotherThread`, `BlockingApiTest.survivesAStackOverflowOfABlockingCaller`,
`FailureIsolationTest.survivesAStackOverflowAtEachDepthOfACall` and `reportsTheIdOfACommitAndSendsNothingMoreAfterAnInternalError`.
