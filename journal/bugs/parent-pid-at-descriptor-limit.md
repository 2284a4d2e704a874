# A node without a free descriptor took its running parent for dead

**Found by** an independent tester: with `--parent-pid` and all descriptors in use, a node exited with 0.

**Cause.** `ProcessHandle.onExit` polls `/proc/PID/stat`, and takes any failure to open it for an exit.

**Fix.** `ParentMonitor` also requires that `/proc/PID` is absent, which it can check without a descriptor.

**Test.** `ExitCodeTest.followsItsParentWithoutAFreeDescriptor`.
