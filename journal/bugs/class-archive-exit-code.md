# A committed `add` exited with 3 if the installation's disk was full

**Found by** an independent tester: two adds exited with 3 and "the JVM has failed", and both had committed.

**Cause.** The launcher had the JVM write a class archive at its exit. A failed dump replaces the exit code with 1.

**Fix.** The launcher creates and uses no archive. A failure to print the result or to close the session no longer changes the exit code of a write either.

**Test.** `LauncherTest.keepsTheExitCodeIfTheInstallationHasNoFreeSpace`.

**Cost.** Client commands start more slowly; [benchmark-report.md](../benchmark-report.md) has what the archive had saved.
