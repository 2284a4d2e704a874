# Calls for a key that an outage holds filled the gateway

**Found by** the developer who fixed [the calls for an unavailable shard](waiting-calls-fill-gateway.md). Calls for free keys got `OVERLOADED`.

**Cause.** A transaction with an unavailable participant holds its keys on healthy shards. Calls that waited for such a key had accessed no unavailable shard, and so
counted toward `--max-calls` until their timeout.

**Fix.** No reply names the key that a read waits for, and listing undecided transactions requires the role `administrator`. So `BlockedAccesses` infers it: an access
(a key, and a kind such as read or write) is blocked if it was slow at two updates 1 s apart, and no equal one completed. Of the keys of one request, those in the most slow
requests are selected. While any shard is unavailable, which the gateway then probes, calls with a blocked access are stalled. Once that share is full, further ones are refused.

The first two versions missed updates of a key that the undecided transaction has only read. Its intent passes from one call to the next, so their reads complete, and then each
commit aborts. A read in a transaction therefore counts as complete only when its attempt commits, or its caller ends it.

**Result.** Four nodes, two of them killed, and `--max-calls 200`. Each of nine kinds of call for a held key was started 650 times at about 50 per second, beside 650 calls for free
keys of the same partition. Before, 267 to 449 of the latter were refused per kind. Now none is.

**Cost and limits.** Each accessed key takes one more small object (not measured). Each loop detects each key separately, in up to about 3 s, and until then its calls count; so calls
that each wait for a different key are not refused. With a full share during an outage, a free key can be refused if it is only ever accessed together with several held ones.

**Tests.** `GatewayHeldKeyTest`, `BlockedAccessesTest`, and `GatewayIsolationTest.servesAFreeKeyWhileCallsWaitForAKeyThatAnOutageHolds`, which was an expected failure. It now waits for
the detection instead of 2 s.
