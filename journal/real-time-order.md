# Order between sessions

The median clock and the skew bound below were replaced by [one cluster time](cluster-time.md).

## The problem

A reviewer reproduced four wrong answers on `5712d50`. These figures are the reviewer's.

| Fault | Rate |
|---|---|
| A session dropped a token whose transaction read nothing | 4 of 15,474 trials |
| A gateway snapshot without a token missed the caller's commit | 46 of 415, with node traffic to one zone 8 ms late |
| A parcel committed below a manifest scan that followed the closing of its truck | 269 of 1,189 with that delay |
| A scan of keys that an earlier page had not returned was stale | Always |

The third had equal wall clocks. `ClusterClock` added half a round trip to each sample, so the delayed node saw both peers 4 ms behind,
and the median moved it away from its own correct clock.

## The clock

A sample is now the interval between the two directions' extremes. The node keeps its own clock unless the median's interval is over the
bound away, and then takes the nearest end. The midpoint would be closer on average, but can lie outside all wall clocks, and then
nothing can be proved for a skew above the bound. The price is that a node with a wrong clock is off by one one-way delay.

The local offset had a second error: a preemption between the wall and the monotonic read shifted it for a whole tick. It is bracketed now.

## Who waits, and for how long

| Option | Why not |
|---|---|
| Leaders delay their votes | The version is the maximum over participants, which no leader knows |
| Wait before the decision is sent | Keys are held longer, and resolvers must wait too |
| The client's median estimate of the cluster time | It breaks ties with the client's wall clock, and under skew it waits for the slower nodes |
| No wait if the version is implausibly far ahead | Order then holds only for gaps above the skew plus the maximum lead |
| The same capped wait on every call | A version 8 s ahead would cost 20 ms per call for 8 s |

Chosen: any node's report proves that all clocks are within the bound of it, so the client uses the highest recent one. A version is a
report too, since it is at most 20 ms ahead of some clock. That caps the wait, and a run of future versions pays it about once a second.
The only source of lead was the margin of a bounded reader, half a round trip; it is now at most 19 ms. The effect of that cap on
aborts with round trips over 38 ms was not measured.

Every read waits, not only the last, because a transaction without writes has no commit.

The default of 250 µs is below a local replication round. One client on an idle local cluster of 6 nodes waited in 0 of 40,000 reads and
commits, on a busy machine. Closing a session ends a wait early. A forged token up to 10 s ahead acts like a wrong clock.

## Tokens

Raising the session version at once lets one invalid token fail a session for good. Dropping a token that a shard refuses makes a clock step lose
session order. A token that looks too far ahead is therefore replaced by the maximum over all shards, which covers any valid token without a
clock. While a shard is down the token stays. The gateway's sessions keep no tokens, because they would hand an invalid one to other callers.

## Fresh snapshots

Without clocks, only the maximum over all shards covers every acknowledged commit. Asking for every snapshot would cost 300 requests for one
`get`, so Java sessions ask once, and the gateway asks for callers without a token, in shared and paced rounds. The `scan` command stays in
one range, for which its first page is fresh. Failing every snapshot while any shard is down was rejected: such a snapshot instead checks each later read against the latest state.

A continuation in a read-write transaction used to keep its version so that it could not abort. That was the stale scan, and it is gone.

## Do the checks notice?

Each fix was disabled in turn. Failing seeds:

| Disabled | Random transactions and the manifest chain, of 120 | With a snapshot directly after a write, of 500 |
|---|---|---|
| Interval samples | 0 | 1 |
| The wait | 2 | 6 |
| Kept tokens | 0 | 12 |
| The version query | 0 | 14 |
| The fresh scan | 23 | not run |

Random seeds rarely expose the old clock. The first scripted manifest test also passed with it, because the default latencies of 1 ms hide an error
of 4 ms; at 0.2 ms it fails. `verify` for 30 s with the 8 ms delay found 24 `REAL_TIME_ORDER` violations with the first four disabled, and none with them.

## The skew in `verify`

Measured wall clocks would be unsound after a jump, when the cluster time stays ahead of them. So `verify` bounds the cluster times. That cannot
notice a cluster time that is wrong although the wall clocks agree; a stated skew does, and a temporary cluster states 0. The median gap that was checked:
0.6 ms stated, 17 ms measured with equal clocks on a busy machine, and 33 ms with offsets up to 65 ms, one jump of 1 h, and 45 s on all nodes and back. All three passed.

## Review

Closing a session ran its delayed tasks at once, and so acknowledged versions early. Waiting in `close` would block for up to the skew bound. The calls now fail
like any other pending call, and a commit reports an unknown outcome.
