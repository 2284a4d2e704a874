# `status`, `locate` and `node list` exited with 0 if their output could not be written

**Found by** an independent tester, with stdout on `/dev/full`.

**Cause.** `PrintStream` swallows errors, and only `get` and `scan` checked for one.

**Fix.** `Main` checks it for the other queries. Commands that change something keep their exit code, which states whether they did.

**Test.** `ExitCodeTest.failsAQueryWhoseOutputCannotBeWritten`.
