# A restart beside one broken link stopped shards without a remedy

**Found by** an independent tester. Node 1 restarted while nodes 2 and 3 could not reach each other. No shard had a leader, `status` named no command, and
`node confirm-disk` did nothing.

**Cause.** A confirmation was offered only if the restarted node itself missed a voter. It reached both and so could collect a unanimous vote, but its log was behind.

**Fix.** Each replica's report says whether it reaches all voters. A confirmation is offered unless a member with the longest log does.
Serving without one would need votes or entries to be relayed through the restarted node, which was not built.

**Test.** `DiskFaultTest.servesAfterConfirmationOfRestartBesideBrokenLink`.
