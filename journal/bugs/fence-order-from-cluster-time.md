# The nodes' clocks let a delayed call pass a fence

**Found by** a reviewer in the code, and reproduced in the simulator. A session connected while the nodes' clocks were briefly a minute ahead. Its idempotent
call was delayed, a repetition failed definitely, and the first call then committed.

**Cause.** Three rules compared a fence's version with a time of another node or shard. A fence counted as earlier than a call if it was 10 s below the cluster time at the
connection, or 10 s below an evicted fence. The gateway took a session token at or above the fence as proof that its caller had seen the failure.

**Fix.** The watermark already proves that every shard has committed a time, and no leader's cluster time falls below a time in its log. A node reports that time with the cluster
map. Every later fence has at least that version, so a lower one is earlier than the call, whatever the clocks do. The gateway's rule is removed.

Two alternatives were rejected. A round to all shards in each `connect` would make it wait for any silent shard. Without any such rule, a caller that connects for each
repetition could not commit for 24 hours.

**Tests.** `FenceOrderTest.commitsNoEarlierCallOfSessionThatConnectedDuringClockError` fails without the fix. `commitsRepetitionWhoseFenceWasEvicted` fails without the renewal of that time.
`GatewayRepetitionTest.commitsNoAbandonedRequestWhoseTokenIsAboveTheFence` asserts the opposite of what its predecessor showed for the removed rule.

**Cost.** The map reply has one more field. While any shard is unavailable, the time stands still: after a definite failure in that period, only a second repetition in
one session runs. Through a gateway, a repetition after a settled failure always gets one `retry`.
