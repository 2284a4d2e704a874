# Calls for a key that an outage holds fill the gateway

**Found by** the developer who fixed [the calls for an unavailable shard](waiting-calls-fill-gateway.md). Calls for free keys got `OVERLOADED`.

**Cause.** A transaction with an unavailable participant holds its keys on healthy shards. Calls that waited for such a key had accessed no unavailable shard, and so
counted toward `--max-calls` until their timeout.

**Attempt (`ab3c3dfa`), reverted.** No reply names the key that a read waits for, and listing undecided transactions requires the role `administrator`. So `BlockedAccesses` infers it: an access
(a key, and a kind such as read or write) is blocked if it was slow at two updates 1 s apart, and no equal one completed. Of the keys of one request, those in the most slow
requests are selected. While any shard is unavailable, which the gateway then probes, calls with a blocked access are stalled. Once that share is full, further ones are refused.

The first two versions missed updates of a key that the undecided transaction has only read. Its intent passes from one call to the next, so their reads complete, and then each
commit aborts. A read in a transaction therefore counts as complete only when its attempt commits, or its caller ends it.

**Result.** Four nodes, two of them killed, and `--max-calls 200`. Each of nine kinds of call for a held key was started 650 times at about 50 per second, beside 650 calls for free
keys of the same partition. Before, 267 to 449 of the latter were refused per kind. With it, none was.

**Why it was reverted.** An independent tester found two regressions:

- With a full share, it refused 34 to 43% of the reads of a free key that others read together with either of two held keys, and 2 to 18% of the calls for a key that was only contended.
- With 50 reads a second of 2,000 keys and one held key, the updates saturated the loop, and 20 to 31% of the commits of free keys failed.

It also missed calls that each wait for a different key. An inference is the wrong means: a node would have to tell the session that a read waits for an overdue decision.

**The present fix.** The rewritten gateway counted all waiting calls again, and its test had doubled its limit, as a second reader found. `StallTracker` now exempts up to `--max-calls` calls that have waited for the cluster for 1 s,
whatever they wait for, or that access a shard with a known outage. It replaces the session's check of the gateway's budget, which also refused calls that were already waiting. `GatewayIsolationTest` has its limit of 4 again, and a case for one connection.
The cost is a timer per wait, and up to 40,000 open calls by default.
