# Failure detection and slow leaders

**Problem.** A stalled leader delays 2.5% of the transactions for each shard that it leads (a figure from the initial
design notes), so failover must take at most 250 ms, and should take 100 ms. The first detector (cluster-formation.md)
started at 800 ms, tripled its timeout after one pause, and never replaced a leader that was slow but alive.

**Method.** `FailoverTest`: 3 nodes, 12 shards, 2 ms round trip, simulated time. Figures are the slowest transaction in ms;
"first second / worst of three seeds after 25 s". Each removal changes the random schedule, so differences below about
15 ms are noise. All figures here are own measurements.

| Fault | First detector | Now |
|---|---|---|
| Kill | 88 / 214 | 21 / 32 |
| Pause | 756 / 142 | 138 / 83 |
| Leader receives nothing | 998 / 329 | 166 / 105 |
| Cut off from clients | no reply within the 1 s measured | 110 / 113 |
| Link +25 ms | 283 / 244 | 145 / 188 |
| Link +100 ms | 844 / 997 | 213 / 86 |
| Stalls of 50 ms, back to back | 203 / 201 | 195 / 182 |

The first column used cached keys only; the second also reads one uncached key per transaction.

## Each change, removed alone

| Change | Fault | Without | With |
|---|---|---|---|
| A closed socket starts the election | Kill | 141 / 83 | 21 / 32 |
| Followers ignore a leader with a slow or one-way link | Receives nothing | 426 / 225 | 166 / 105 |
| | Link +100 ms | 607 / 97 | 213 / 86 |
| A slow leader transfers | Disk 400 ms | 492 / 530 | 115 / 116 |
| | Disk hangs | no reply within 1 s | 115 / 116 |
| Followers hold requests | Kill | 33 / 33 | 21 / 32 |
| | Pause | 144 / 88 | 138 / 83 |
| Decisions are repeated to a new leader | Cut off from clients | 109 / 216 | 110 / 113 |
| | Pause | 182 / 92 | 138 / 83 |

Holding gains about 5 ms, which is within the noise of one run but appears in most rows. The new timeout (10 ms ticks, a
65 ms floor, the median of stalls), the pre-vote tie-break and the relay were not removed alone. The floor is the lowest
that a host stall of 50 ms plus one tick does not reach. The cost is 50% more pings than with 15 ms ticks.

## Choices

- **The median of stalls, not each peer's own.** A node that stalls repeatedly should lose its leaderships quickly every
  time. Backoff is only useful if the successor stalls too. With all nodes stalling 150 ms in turn, elections stop.
- **Present delay against the peer's peak.** Only leaders read rows, so a comparison of present values could move a
  leadership back and forth. Rejected by reasoning, not built.
- **A relay, not an election, for a client that is cut off.** One client's broken link must not move leaders.

## What failed

- The first slow-disk test showed 20 ms for every detector: its keys were cached, and two followers commit without the
  leader's disk. It measured nothing until it read uncached keys.
- Exclusion and transfer blocked each other, for 1,047 ms with a slow CPU. One follower dropped the leader's appends, the
  leader chose it as successor, and the leader's timeouts ran five times slower because its clock omits its stalls. A limit
  on exclusions and a shorter retry interval did not help (1,046 ms). The fix: the successor must hold the previous tick's
  commit index, and the follower delivers the last withheld append when the exclusion ends, which provokes a resend.
- Exclusions of at most 130 ms were too short in the first second (238 ms instead of 166 ms); 195 ms suffice.
- Relaying after 100 ms of silence sent duplicates to a leader that was merely slow. The client now probes it first.
- Mutual pre-vote refusal by member id was rejected by reasoning: a member that receives nothing would block the others.

## The tail with a link of +25 ms

The tables above use four seeds, which hid a tail. The exclusion ended when the leader reported itself as slow, so the
shard depended on a transfer over the slow link. Followers also detect the fault at different times, and each refused
pre-vote or vote cost a whole timeout. Each row includes the previous ones; each seed runs once with and once without uptime.

| Change | Runs above 250 ms | Slowest |
|---|---|---|
| None | 9 of 80 | 427 ms |
| The exclusion continues when the leader reports itself as slow | 8 of 120 | 486 ms |
| Hysteresis, a repeated first pre-vote, and a grant after one slow round trip | 7 of 240 | 645 ms |
| A member that refuses a vote because of its longer log campaigns at once | 0 of 320 | 215 ms |

Back-to-back stalls of 50 ms still exceed the limit in 1 of 80 runs (253 ms). Granting pre-votes on the leader's reported
delay did not remove that (2 of 400 runs), so it was not kept. A transfer on slow append acknowledgements was rejected by
reasoning: the leader cannot distinguish its own throttled link from overload, which would then move leaders.

## Real processes

`bench reservation --nodes 3 --shards 12 --keys 200000 --rate 2000 --seconds 20`, on a shared 32-core machine, so noisy.

| Fault | Load average | Longest time without a commit on a shard | Elections | Commit p99, worst 1 s |
|---|---|---|---|---|
| `pause-leader` | 29 | 86 ms | 8 | 33.5 ms |
| `kill-leader` | 40 | 97 ms | 5 | 186 ms (limits not held) |
| `kill-leader` | 58 | 182 ms | 27 | 240 ms (limits not held) |
| `kill-leader` | 59 | 85 ms | 12 | 66 ms (limits held in each 10 s window) |

Only the last run recorded a time series: p99 was 21 ms in the second of the kill, 52 ms in a second without any event, and
66 and 55 ms two to three seconds after the restart. The machine was oversubscribed, which may explain these peaks and the
extra elections, but these runs do not separate that from the cost of the restarted node's catch-up.

## Backoff after repeated changes of leader

`OverloadTest.servesOtherShardsWhileOneShardIsFlooded` began to fail after an unrelated change of timing (the round trip became a
median). Undoing that change made its seed pass, but by luck: over 8 seeds, the flooded shard committed under 1,600 transactions
in 3 s in 3 seeds before the change and in 2 after it, with 11 to 17 elections. The flood follows the leadership, so each new
leader looks slow and is replaced in turn.

`ElectionBackoff` now leaves a slow leader in place after two changes within 3 s, and doubles the timeout with each further one. A
closed connection still counts at once. All 16 seeds then had 6 or 7 elections, the 4 initial ones included. 15 committed 2,214 to
3,877 transactions. **Seed 4 committed only 47**, and had no serving leader for the last 2.5 s. That began with
a second slow-leader transfer and 1,025 requests relayed by a follower, so the relay probably multiplies the flood. The next section fixes that.

## Needless elections

A burst on real processes (3 nodes, a busy machine) had 128 elections, 64 of them slow-leader transfers. The safepoint logs showed
collector pauses of 60 to 150 ms at the same moments.

| Cause | Change |
|---|---|
| One pause of 90 ms raised the mean delay, so the node gave its leaderships away after the pause had ended | A stall counts with at most 50 ms |
| A flooded loop is late, transfers, and floods its successor | Only time in which the thread did not run counts; the rest only keeps further leaderships away |
| Pauses of 40 ms gave a timeout of 71 ms, and the next pause took 150 ms | The timeout covers 3 times the common stall, up to 150 ms |
| A client took a flooded leader for unreachable, and sent its whole backlog again through a follower | The probe's timeout grows with the backlog |
| A deposed leader has the longest log, refused the vote, campaigned at once and won | It waits for a timeout |
| The last round trip of a silent peer entered the average in every tick, so after a local pause its timeout ran away to 3 s | Each sample counts once |

The flood of one shard, 32 simulated runs (16 seeds, with and without uptime), with the first four changes together:

| | Commits in 3 s, lowest to highest | Runs with relays | Transfers per run | Elections per run |
|---|---|---|---|---|
| Before | 1,220 to 4,080 | 4 | 0 to 3 | 0 to 4 |
| After | 2,806 to 4,169 | 0 | 0 | 0 to 3 |

The remaining elections happen at the onset. The simulator charges a frame when it arrives, so its loop cannot run heartbeats between slices of requests.

## The client's search

With 90 simulated nodes, 5,000 reservations per second and a paused node, a new leader answered after 67 ms, but the slowest
transaction took 143 ms. A client whose pending reads all asked for intents waited 100 ms before it searched, although such a read may
queue for only 5 ms. It now waits for the request's own limit. The harness was a temporary program; each figure is one of two seeds.

| Fault | Slowest transaction | Share of that second's requests above 100 ms |
|---|---|---|
| Pause, before | 143, 124 ms | 0.30%, 0.26% |
| Pause | 79, 83 ms | 0, 0 |
| Disk of 400 ms | 115, 125 ms | 0.02%, 0.06% |
| Link +50 ms | 134, 139 ms | 0.20%, 0.22% |

At most 0.1% of the commits took over 50 ms, because most affected transactions wait in their reads. So the 65 ms floor of the
timeout stays: a lower one would not be needed for the 1 s window, and collector pauses would reach it.

## Throttled replication

A transfer cannot help, because it waits for the backlog on the throttled connection. The leader instead times one ping at a time on
each replication connection. If all are 60 ms late, allowing for their bytes at 5 MB/s, it asks its followers to ignore it.

| Slowest transaction in 40 seeds, after 25 s of uptime; each row includes the previous ones | 10 KB/s | 100 B/s |
|---|---|---|
| The probe | 870 ms | 572 ms |
| Late pings leave the replication connection; a leader that a vote request deposed waits | 312 ms | 991 ms |
| Any deposed leader waits, until it has followed another | 153 ms | 145 ms |

## A first failover on real processes

One run on a saturated machine (load average 40; 3 nodes, 500/s, a node stopped with `SIGSTOP`): its five groups had new leaders after
75 to 127 ms, and the longest time without a commit was 164 ms. Each survivor loaded about 15 classes and lambda forms in the next 200 ms, mostly
for resolving inherited votes. Their share of the time was not isolated, and nothing loads them in advance. The changes of the last three
sections have not been timed on a quiet machine.
