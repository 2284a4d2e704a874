# An interrupted backup expired before `--pin-seconds`

**Found by** an independent tester: with `--pin-seconds 80`, `--resume` failed 73 s after the interruption.

**Cause.** The period counted from the last renewal, up to a quarter of it earlier. Reading the code showed a second cause:
`WorkerPool.runSequences` restarted its 2 s tick whenever a worker ended, and so could skip checkpoints and renewals.

**Fix.** The pin also covers the time until the next renewal, up to the limit of 24 hours. The tick has a deadline.

**Tests.** `PinRenewalTest` and `WorkerPoolTest`.
