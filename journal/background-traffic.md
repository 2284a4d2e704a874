# Background traffic

**Problem.** An idle node used 4.9% of a core (520 wake-ups per second, 4.3% in the loop's thread), against a goal of 2%. Reading
the code showed three things that grew with the cluster: every shard reported to the metadata leader, every unformatted node polled
every other, and every client probed a failed shard forever. All figures are own measurements on a busy shared machine, where a
wake-up cost 90 µs or more.

## Heartbeats

| Option | Result |
|---|---|
| A longer tick | Rejected by reasoning: the failover time is a multiple of it. |
| Quiescent Raft groups, as separate states of leader and follower | Not built. It needs new messages, and rules for waking each group. |
| **A longer tick while idle** | Chosen. Timeouts already count ticks, to omit local pauses, so they stretch without a change to Raft. |
| **Heartbeat responses wait for the responder's next ping** | One packet per peer and tick instead of two (counted, not timed alone). |
| **The tick's frames wait up to 5 ms for the next entry or acknowledgement** | 85% of the pings left the control connection, at about 550 transactions/s on 3 simulated nodes. |

| Idle tick | Wake-ups per second | CPU of a node |
|---|---|---|
| None | 520 | 4.9%, 6.4% |
| 250 ms, 30 nodes, first two minutes | 46 to 53 | 1.3 to 2.0% |
| 500 ms, 3 nodes, first two minutes | 40 to 45 | 1.8 to 2.1% |
| 500 ms, 3 nodes, after load | 49 to 54, of which G1's refinement thread has 13 to 20 | 1.3% |

The step from 250 to 500 ms lowered the simulated idle packets from 25 to 15 per second. Its gain in CPU is below the noise of
these runs: a rare wake-up finds cold caches and interpreted code, and costs 300 to 500 µs.

Peers must agree on when they are idle. A flag "I am active" would keep two loops awake forever if it were passed on, and would let an
active loop suspect its peer's idle peer if it were not. Pings therefore spread the maximum of a counter that only real activity raises.

**What failed.** At first a late leader also counted as activity. With 3 nodes that worked. With 1,000, which form one chain of
peers, the cluster never became idle (775 packets per second): where the idle state spread along the chain, a ping was late by a tick, which
started the next wave. The election timer now runs out in idle ticks instead. The cost of the counter is that one active loop keeps its whole chain
awake; separate triples are not affected.

Pings that traveled with entries also made a throttled link harder to detect, because the leader's own report of it was stuck
behind them (failure-detection.md). They now use the control connection as soon as the replication connection is 20 ms late.

The nodes' reports for the planner later counted as activity too, and kept the metadata shard's group at the short tick for most of the time: the busiest of 30 idle nodes handled 281 packets per second, and 75 without that.
With 1,000 nodes, that build exhausted a heap of 12 GB, and did not finish within 10 minutes with 18 GB on an overloaded machine. A histogram that included garbage had 8,475 decoded cluster maps, and 1,004 request channels for each of the 2,000 sessions.

## The watermark

3,333 shards would send 1,667 reports per second to one loop, over a connection from every other loop (calculated). One report per
loop would only divide that by 3. In a tree, the busiest of 1,000 idle nodes handles 54 packets per second, against a mean of 31.
A heap-ordered tree (parent `id / 16`) was rejected by reasoning: consecutive shards share their nodes, so one triple would hold all
inner tree nodes. The tree costs time: the watermark trails by 10 s at 3,333 shards, against at most 4 s without it, and a logged clock error takes as long to spread.

## Formation

All-to-all polling needs 44,000 connections for 210 nodes, and each report lists all addresses. The safety rules concern only what
the founder hears and what a node adopts, so the other nodes may poll any subset. They poll a parent, which spreads a new cluster in
logarithmic time, and three nodes in rotation, which finds a last holder. 1,000 simulated nodes form in 8.4 s, most of which is the founder's poll interval of 5 s.
