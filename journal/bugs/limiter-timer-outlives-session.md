# A timer of the limiter outlived its session

**Found by** a run of the simulator's tests with other random streams: `LeakTest.endsAllTimersOfASessionThatIsClosedDuringACommit` failed with 5 of 31.

**Cause.** The `DelayProbe` scheduled its timer of 5 ms on the application's loop, and `close` did not cancel it. The test passed only if no probe was pending.

**Fix.** The limiter has a `ScopedEventLoop`, which closes with the session. The test then passed with all 31 streams. With its own stream, it also passed before.
