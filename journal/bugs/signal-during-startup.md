# SIGTERM during the startup gave exit code 143

**Found by** an independent tester.

**Cause.** The shutdown hook that exits with 0 was added only once the node, proxy or gateway served.

**Fix.** `Main` adds one for the startup. Before the JVM has reached `main`, the code is still 143.

**Test.** `ExitCodeTest.exitsWithSuccessAfterASignalDuringTheStartup`.
