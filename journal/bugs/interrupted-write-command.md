# A write command that a signal ended printed no id

**Found by** a check of all ways out of the commands. After SIGTERM or Ctrl-C during its commit, `put`, `add` or `delete` printed nothing, so nobody could query the outcome.

**Fix.** A shutdown hook closes the session, and waits until the command has printed `COMMITTED` or `UNKNOWN` with the id.

**Test.** `ExitCodeTest.printsTheIdOfACommitThatASignalInterrupts`.
