# A test of a damaged log sometimes never ended

**Found by** repeating `NodeServerTest` on busy cores.

**Symptom.** `stopsAndReportsFatalErrorFromLog` waited without a timeout for the exit of a node that kept running: in 6 of 33 runs with more JVMs than cores.

**Cause.** The test overwrote only the first segment file. On a slow machine the log has moved to its second segment and the state is flushed before the
stop. The node then correctly starts. In two of those runs it logged "No replica needs the missing records". In four it logged nothing, as for a free file.

**Fix.** The test's node does not flush its state, and the test checks that. It writes until the log has three segments. One case overwrites only the first
segment, and one all of them. Both require the same error, and that no segment changes. The test has a timeout.

An earlier fix only overwrote all segments, which was weaker: a build that ignores a log that starts after the applied index passes that case, and fails the first.

**Cost.** None. The product is unchanged.
