# A gateway's orderly stop could end as a defect

**Found by** a developer who repeated the gateway's tests on busy cores: `GatewayLimitsTest` failed in one of eight runs.

**Cause.** The stop ended the threads of the sockets before the sessions. A session that was still writing a response got a `RejectedExecutionException`, which counts as fatal.

**Fix.** The sessions stop first. They already ignore later events from the sockets.

**Test.** `GatewayShutdownTest` checks that order, and fails without the fix.

**Cost.** None.
