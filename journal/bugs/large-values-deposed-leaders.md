# A bulk load on slow links deposed its leaders

**Found by** `LargeValueFloodTest.repeatsReservationsRarelyAfterALongWait`, which failed after unrelated changes. It had passed by its seed: on `59f784d2`, 12 of 16 seeds committed 61 to 73 transactions instead of over 80.

**Cause.** The links carry 2.5 MB/s. The first leader whose large values queued reported its links as throttled, before its followers had a queue of their own, and lost its shards. Two nodes then did the work of three.
The probe allowed time for large entries, but its estimate of them fell at 25 MB/s, whatever the link's speed.

**Fix.** For that report, the probe counts the frames of at least 128 KiB since its previous ping, and allows them 2 MB/s. That rate is a choice, not a measurement. Their queue still counts as saturation, which spreads the leaders.

**Test.** The same, unchanged. 24 of 24 seeds commit 98 to 103 transactions, without a change of leader.

**Cost.** A leader whose link is throttled while it replicates large values is replaced up to 0.5 s per MB later.

**Open.** In the failing runs, a transfer on such a saturated link left its shard without a serving leader for seconds, because it waits behind the entries of other shards.
A drain reproduces that, with gaps of 0.7 to 1.5 s in three seeds, while each commit takes 0.7 s. `TimeoutNow` must follow the shard's entries, and so waits in a queue of 2 MiB.
The followers time out after 65 ms and elect a leader, whose first entry waits in its own queue. A transfer that has not sent all entries in two election timeouts expires, and is repeated.
The expected failure is `transfersALeadershipQuicklyOverASaturatedLink`. No fix was built:

- Delaying transfers while the link is saturated would also prevent the spreading that relieves it.
- `TimeoutNow` on the control connection would not suffice: after a kill, which needs none, the gap is 0.6 to 2.6 s too. The replication connection needs a queue per shard.
