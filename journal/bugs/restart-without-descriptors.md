# A node that restarted without file descriptors ended its process

**Found by** an independent tester, who began a shortage while [a flush](flush-without-a-descriptor.md) wrote its table. Any disk error during a shortage did the same.

**Cause.** After a disk error, the supervisor took each failure other than another disk error as fatal. Without descriptors it could not create the listener that refuses connections.
With a lowered limit, the check of the descriptor budget ended the process.

**Fix.** Before it listens and before it restarts, the supervisor waits until the limit suffices and 32 descriptors per loop are free. A failure with the text of EMFILE or ENFILE is repeated like a disk error.
The first start still fails at once, because that is a mistake in the configuration.

**Test.** `EnvironmentFaultTest.restartsTheNodeOnlyAfterAShortageOfDescriptors`. Without the fix, the process exits in both cases.

**Cost.** While it waits, the node's port is closed, so only its log and its probes show the failure.

**Open.** The flush still restarts the node. **Wrong guess:** that RocksDB repeats a failed flush, as it does a compaction. Its source (11.14) drops the request, and repeats only flushes after a full disk or a retryable error.
A manual flush could replace it, but that waits for a stalled write, which waits for the flush. That was not built.
