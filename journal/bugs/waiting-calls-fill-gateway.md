# Calls for an unavailable shard filled the gateway

The fix below has since been [replaced](held-key-fills-gateway.md).

**Found by** an independent tester. Calls for healthy shards got `OVERLOADED`.

**Cause.** A call that waited for an unavailable shard counted toward `--max-calls` until its `timeout_ms`. With the defaults, 1,000 such calls per second reached the limit.

**Fix.** `OutageTracker` records the shards of each call, and marks it as stalled while its session considers one of them unavailable. Up to `--max-calls`
stalled calls do not count. Beyond that, or once half of the bytes are in use, an access to an unavailable shard is refused before it starts.
Ending the waiting calls instead would free nothing: commits, idempotent requests and snapshot reads cannot be cancelled.

**Cost and limits.** Up to twice `--max-calls` calls are open, and each access looks up its shard (not measured). A session detects an outage after about 1 s, and
until then the calls count.

Calls that wait on a healthy shard for a held key are [a separate case](held-key-fills-gateway.md).

**Test.** `GatewayIsolationTest` and `CallBudgetTest`; both fail if stalled calls count. The former now waits for the detection of the outage, which its
expected-failure form did not. It also covers a blind write, a snapshot, the refusal and the recovery.

**A race in that test,** since the session bounds these calls: a waiting call is refused if its next access coincides with a call above the bound. The test's next call was then admitted instead of refused, once in CI.
It now replaces such calls before it asks again. In concurrent runs it replaced 12 calls in 24 runs, of which one failed because the new call met the same race. With a pause after the replacement, 64 of 64 passed.
