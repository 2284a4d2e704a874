# The watchdog failed the calls of a loop that no application code blocked

**Found by** the full-size run of the customer's profile. One client machine, with 80 blocking sessions on virtual threads, lost half of its cores to its host.

**Symptom.** A session's thread was parked for over a second [in Netty's allocator](sessions-shared-locks.md). The watchdog failed the session's calls with
`IllegalStateException: an asynchronous body or a callback blocks the client's event loop at io.netty.buffer.PoolArena.lock`, which ended the load generator.

**Cause.** The fix of the [blind spots](watchdog-blind-spots.md) assumed that the client's own code never parks its loop for a second, and counted every parked loop.
It also counted all time since its probe task, and looked at the stack only afterwards. So one sample in a harmless callback sufficed after any other delay.

**Fix.** Only a sample whose stack shows application code counts. Only the classes of the client module call such code, and they never park on the loop themselves.
So the application blocks if the frames of the iteration lead through such a class to a foreign frame or to a park, or into a blocking call of another session.
The frames of a blocking caller below the iteration do not count, nor does a library that the transport calls.

A flag around each call of the application was rejected: bodies, stages, listeners, codecs and visitors enter at seven points, and a forgotten one would hang silently.

**No wrong answer.** By reading: each failure of a call that can commit passes `CommitGate.abandonCall`, and the only sender of prepares first passes `tryBeginCommit`, under the same
monitor. The call either never sends a prepare, or has an unknown outcome. `BlockingApiTest.reportsACommitThatTheLoopWaitsForAsUnknown` and
`failsOtherCallsWhileTheLoopStaysBlockedAndNeverCommitsThem` cover both orders. An administrative call, or one for a feed or a pin, has no gate, and can still take effect after it has failed, as after a timeout.

**Test.** `LoopWatchdogTest`.

**Cost.** One stack trace per 250 ms from a loop that has not run its probe task.
