# Calls for an unavailable shard fill the gateway (open)

**Found by** an independent tester. Calls for healthy shards get `OVERLOADED`.

**Cause.** A call that waits for an unavailable shard counts toward `--max-calls` until its `timeout_ms`. With the defaults, 1,000 such calls per second reach the limit.

**Not fixed,** and not attempted. A shorter `timeout_ms` or a higher `--max-calls` raises that rate.

**Test.** `GatewayIsolationTest`, expected to fail.
