# The gain of each failover rule

**Problem.** The design review counted 13 classes and 36 constants for failover. Most rules had been added cumulatively, so their own gains were unknown.

**Method.** A scratch copy of `b3cc265` had a switch for each rule. Each was disabled alone in all scenarios: the faults of `FailoverTest` (20 to 240 seeds),
and those named below. Figures are the mean and the worst over the seeds, in simulated time; without a unit, the slowest transaction in ms.

| Disabled rule | Scenario | With | Without | Result |
|---|---|---|---|---|
| Hysteresis of an exclusion | Link +25 ms | 150 / 231 | 151 / 231 | Deleted |
| A slow loop excludes nobody | Elections while all nodes stall 150 ms in turn | 35 | 35 | Deleted |
| A loop with throttled links excludes nobody | Commits while all links are throttled | 3,793 / 2,511 | 4,050 / 2,790 | Deleted |
| A member defers its campaign after granting a pre-vote | Pause, zones 20 ms apart | 260 / 360 | 262 / 399 | Deleted |
| One of two pre-candidates withdraws | The same | 260 / 360 | 427 / 1,064 | Kept |
| A doubled timeout for a new process | Elections after a stall of 100 ms in the first second | 0 | 5 | Kept |
| The timeout covers the common stall | Elections while all nodes stall 150 ms in turn | 35 | 78 | Kept |
| It covers three times a short one | Elections with stalls of 40 ms, and every tenth of 100 ms | 8 | 12 | Kept |
| Exclusion for a slow link | Link +25 ms | 150 / 231 | 216 / 432 | Kept |
| Exclusion for a one-way link | The leader receives nothing | 100 / 113 | 213 / 233 | Kept |
| Exclusion for throttled replication | 100 B/s | 126 / 145 | 868 / 893 | Kept |
| An exclusion is bounded | One slow link, and the third node's disk hangs | 345 / 403 | no commit in 2 s | Kept |
| The last withheld append is delivered | The same | 376 / 511 | 534 / 707 | Kept |
| Late pings leave the replication connection | 10 KB/s | 131 / 170 | 163 / 766 | Kept |
| A deposed leader waits | 10 KB/s | 131 / 170 | 237 / 854 | Kept |
| The first pre-vote is repeated | 100 B/s | 126 / 145 | 168 / 254 | Kept |
| A pre-vote is granted after one slow round trip | Link +100 ms | 88 / 109 | 100 / 172 | Kept |
| A campaign after refusing a pre-vote | Kill | 27 / 38 | 28 / 54 | Kept |
| A campaign after refusing a vote | Back-to-back stalls of 50 ms | 163 / 206 | 164 / 297 | Kept |
| The timeout doubles after repeated changes | Commits of a flooded shard | 3,717 / 2,504 | 2,941 / 0 | Kept |
| A slow leader is then tolerated | The same, 6 seeds | 3,534 / 2,735 | 3,369 / 2,041 | Kept |
| The timeout doubles with each leaderless term | Shards without a leader 6 s after a kill, on disks of 400 ms | 1 / 2 | 4 / 4 | Kept |
| A shorter first timeout after a restart | Time until all shards serve after a power loss of all nodes | 280 / 311 | 1,305 / 1,470 | Kept |
| Followers hold requests while the leader is late | Pause | 83 / 95 | 89 / 105 | Kept |

**Wrong guess.** With zones 2 ms apart, the withdrawal of a pre-candidate changed nothing in any scenario, and would have been deleted. It matters only
where a round trip is longer than the step between two ranks.

`FailureDetector` now has the evidence about one peer, `ElectionPolicy` one replica's reaction to it, and `RaftTransport` the send path.
`FailureDetectionSettings` has the thresholds, and checks their order.
