# A process hung at its exit while RocksDB ran a job

**Found by** an independent tester. A node that got SIGTERM during its start, while it resumed a compaction, never exited and kept its data directory locked.

**Cause.** The signal's hook halts the JVM, which stops all Java code and then calls `exit(3)`. A static destructor of RocksDB joins its background threads. One of them waited
to enter the Java listener `BackgroundErrors`. Any exit with an open database could hang in this way, also in an application's tests with the testkit.

**Fix.** `NativeLibrary` registers `_exit` with `on_exit(3)` after that destructor, so the process ends before it. Closing the databases in each hook was rejected: there are three hooks
and `System.exit` in the product, an application has its own, and a close waits for a hung disk.

**Test.** `ProcessExitTest` exits in both ways while a flush is in a listener. The warm-up's halt takes the same path: four nodes that got SIGTERM during it exited with 0 within 0.4 s.

**Cost.** Native exit handlers that were registered before RocksDB's load no longer run. The JVM's shutdown hooks do. The databases were already recovered as after a crash.
