# A test of a damaged log sometimes never ended

**Found by** repeating `NodeServerTest` on busy cores.

**Symptom.** `stopsAndReportsFatalErrorFromLog` waited without a timeout for the exit of a node that kept running: in 6 of 33 runs with more JVMs than cores.

**Cause.** The test overwrote only the first segment file. On a slow machine the log has moved to its second segment and the state is flushed before the
stop. The node then correctly starts. In two of those runs it logged "No replica needs the missing records". In four it logged nothing, as for a free file.

**Fix.** The test overwrites all segments of the loop, requires the same error, and checks that none of them changes. It has a timeout.

**Cost.** None. The product is unchanged.
