# A session's loop waited for locks that it shared with virtual threads

**Found by** the full-size run, as the wait that [the watchdog misjudged](watchdog-blamed-the-application.md). The other locks were found by reading.

**Cause.** A lock wakes one waiter. If that is a virtual thread, the others wait until it gets a carrier, which took seconds, although the lock is free.
A virtual caller that runs a loop also loses its carrier at a contended lock, and stops its session for as long. The run recorded only the waiter's stack, so the thread ahead of it is inferred.
[An earlier fix](loop-waited-behind-virtual-threads.md) covered only the client's own monitors of one session.

| Lock | Shared by | Now |
|---|---|---|
| The arenas of Netty's pool, and a monitor that each new thread takes to select one | All sessions of a JVM | `SessionAllocator`: heap buffers without a lock |
| The application's logger, for the slow-transaction log, which is busiest in an overload | The whole process | A daemon thread writes the lines |
| The monitor of a `CancellationHandle` | All calls with that handle | Lock-free |
| The monitor of `KnownFences` | All idempotent calls of a session, or of all shared ones | Lock-free |
| The monitor in `Selector.wakeup`, which the poller takes too | All callers of a session | One thread wakes each poll |

A pool for each session was rejected. Each takes a thread-local index for good, keeps a chunk while it is idle, and stays reachable from every thread that has called the session.
Loops that only platform threads run, such as those of proxies and gateways, keep the shared pool.

**What remains.** The monitors of one transaction, for which only its own threads compete, and that of `PendingTokens`, which the loop takes only for a token that is ahead of the cluster time.
The JDK has short locks in class loading and at the start of a virtual thread.

**Tests.** `SessionIoLoopTest.writesALargeFrameWhileTheSharedAllocatorIsLocked`, `BlockingApiTest.commitsWhileAnotherThreadHoldsTheMonitorOfItsHandle`,
`KnownFencesTest.addsAFenceWhileAnotherThreadHoldsTheMonitor` and `SlowLogTest.leavesTheLoggerOfADeferredLogToItsExecutor`. No test forces a queue at the selector's monitor.

**Cost.** Each write of a session is copied once more, [into a direct buffer](caller-threads-kept-direct-buffers.md). A process that exits at once can lose its last lines of the slow-transaction log.
