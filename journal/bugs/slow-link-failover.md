# A failover from a slow link took over 200 ms

**Found by** a run on 90 servers (217 ms with 100 ms of delay), and by `GatheredLeadersTest`, whose limit for 25 ms had been raised from 250 to 300 ms.

| Cause | Fix |
|---|---|
| A link counted as slow only five ticks after its first slow round trip, although the silence before that was evidence too | The silence counts for three of the five ticks. The last two need slow round trips, which the backlog of a stall does not have |
| The first follower to notice ignored the leader, so its log fell behind. The other one refused it until it had its own evidence, up to 100 ms later | After the pre-vote of a follower without a recent failure, two ticks suffice, of silence or of half the round trip |
| The slow leader's replies raised the client's latency estimate within milliseconds, so the client did not ask the followers again | A search keeps its first estimate for 200 ms |

The slowest transaction in ms, in the simulator, with 12 gathered shards at 1,000 a second: the median and the maximum over the seeds in parentheses. Each row includes the previous ones.

| Build | 25 ms each way | 100 ms each way | 100 ms outbound, after a stall of the network |
|---|---|---|---|
| `59f784d2` | 214, 241 (16) | 138, 237 (16) | 178, 230 (16) |
| The silence counts; a refusal [needs its own evidence](returning-follower-deposed-leader.md) | 206, 273 (32) | 146, 189 (16) | |
| The confirmation by slow round trips | 204, 249 (32) | | |
| The confirmation by silence too | 204, 265 (100) | 104, 117 (16) | |
| The search keeps its estimate | 174, 248 (100) | | 125, 153 (16) |

The last column imitates the 90 servers, whose election timeout is 90 ms. There, the last shard had a new leader after at most 118 instead of 210 ms.

**Wrong guess:** that the detection was the whole tail. The first fix gained little by itself, and one transaction took 265 ms although all shards had new leaders after 122 ms.

**Rejected, by reasoning.** A lower threshold would depose busy leaders. An estimate that always rises slowly would make all sessions search at the onset of an overload.

**Test.** `GatheredLeadersTest` has its limit of 250 ms again, and 150 instead of 250 ms for a delay of 100 ms, on its original three seeds. The expected failure with 100 seeds is gone:
they all pass, but take five minutes, and the slowest is within 2 ms of the limit.

**Cost.** 60 stalls of nodes and links in each of 12 seeds caused 4 elections instead of 5 with stalls of up to 60 ms, and 18 instead of 19 with up to 85 ms. A search has more rounds in its first 200 ms. Neither was measured on separate machines.

**Limit.** With 25 ms, 84 of 100 seeds exceed 150 ms: a transaction on the old leader takes three slow round trips.
