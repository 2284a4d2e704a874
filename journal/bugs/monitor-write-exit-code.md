# A write with a monitor certificate reported an unknown outcome

**Found by** independent testers. `put` exited with 5. In Java, `commit` returned `Unknown` after 12.0 s, and `runTransaction` threw `OutcomeUnknownException` after 10.1 s.

**Cause.** A refusal of a prepare request is no vote, so the client asked the shard to resolve the attempt. The shard denied that too, until the timeout.

| Option | Result |
|---|---|
| Check the role in each command that writes | The first fix. It left the Java client wrong, and is deleted |
| Treat a shard's denial as an abort | Rejected. It would be the only failure reply that decides an outcome, and holds only if no other copy of the request had another role |
| Check the role in `CommitCoordinator`, before the prepare requests | Too late: a large write first reserves capacity, and a retry first claims its keys |
| Check the role when the commit starts | Chosen. A `TlsDirectory` refuses a reload with another role, and a proxy lowers no role below `client`, so the session's own certificate decides |

The result has its own reason, `PERMISSION_DENIED`, because `runTransaction` and applications repeat a transaction after `UNSPECIFIED`. A call with an idempotency key
stays unsettled: it can write no fence, and an earlier call may have had another certificate. The gateway already refuses that role, for its callers and for itself.

**Tests.** `MonitorRoleTest.abortsAWriteOfTheRoleMonitorWithoutARetry`, and `ProxyTlsTest.givesASessionItsOwnRoleUpToClient`.

**Cost.** One comparison for each commit.
