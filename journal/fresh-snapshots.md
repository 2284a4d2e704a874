# Fresh snapshots without clocks

## The problem

A default snapshot took its version from the first shard that it read, and asked the others only if that one knew that it was not synchronized.
So it was fresh only if no node was ahead of a synchronized one. Three rounds of tests each found a new way to break that: a slewed clock, a raw clock that stops or jumps,
and [a node that survived a restart of the reference](bugs/epoch-below-surviving-node.md), the last without any clock fault. A node that is cut off cannot be asked, so no repair of the clock ends that series.

## Options

| Option | Trusts | Verdict |
|---|---|---|
| Three time references, with disjoint paths to each node | Two of three clocks, and leases | Not built. Commits must continue without any reference, so a group that is cut off can still be ahead. It covers one wrong clock, and not the surviving node |
| Each read says how long ago its snapshot began. A shard refuses if it voted on a later version of the key before that moment | The client's and the shard's clock to run | Evaluated on recorded frames; no product code was written |
| Each session asks all shards | Nothing | Existed as `SNAPSHOT_START`. It remains for up to four shards, for format 6 and after a collector's failure |
| One of eight leaders asks all shards for many sessions | Nothing | Chosen |

These are simulator figures from `SnapshotCostExperiment`: 300 shards on 90 nodes, with 0.2 ms for the network and the disks. 40 sessions begin 2,000 snapshots a second, 6,000 in all, each with two reads.
Each of 300 keys is written 10 times a second. In the *delayed* runs, one node in twenty has 10 ms more on each packet at any time; they have two seeds. The simulator charges no CPU time here.

| | First read p50 / p99, ms | The same, delayed | Query requests/s | Failed snapshots | The same, delayed |
|---|---|---|---|---|---|
| Age check | 1.7 / 2.8 | 1.8 / 40 and 1.8 / 38 | 0 | 0 | 4 and 5 |
| Direct query | 17.5 / 35 | 65 / 126 and 64 / 125 | 350,000 | 0 | 0 |
| Shared query | 10.7 / 21 | 58 / 116 and 57 / 121 | 235,000 | 0 | 0 |

The direct query costs up to 10,000 requests a second for each session, which would be 20 million for 2,000 busy ones. The shared one costs at most 240,000 in all, and one for each round of a session.

**The age check is much cheaper, and I had expected it to fail far more often.** It lost for these reasons:

- Its failures have no fault as their cause. A vote before the snapshot's start need not be acknowledged by then, and only the other participants know. A delay of 10 ms suffices.
- It cannot restart a snapshot. The application has seen the first values, and the API has no body to run again. Snapshots are documented never to abort.
- A new leader does not know when its predecessor voted, so each planned transfer would fail the running snapshots on changed keys. The experiment has no transfer.
- A paused virtual machine stops the clock that it trusts, which is one of the known faults.

The price is the latency of the slowest shard, for each default snapshot, and up to 1 s at the start of an outage. Read-write transactions, and so the customer's reservations, pay nothing.
`FIRST_READ` keeps the old cost, and is exact for a snapshot with one call. No real cluster of this size was measured. Neither was an overload, in which sessions ask the shards that miss a collector's 100 ms themselves.
A group that is cut off and over 10 s ahead makes the others refuse the versions of all sessions that have asked it.

The first version ran one round at a time, in the session and in the collector. Its delayed p50 was 113 and 117 ms, above the direct query's 72. A round now delays the next by at most 10 ms.

## A silent shard

Before, one silent shard made every later read of a changed key fail, on all shards. That was bearable only because the query was rare.

The query misses a commit only if a silent shard's `lower` has set its version, and the other participants were still undecided. So a leader records, for each other shard, the highest commit that exceeded its own vote.
A read names the silent shards, waits for its writers as usual, and is then served at the snapshot's version unless such a record is above it. Otherwise it returns the latest state, which the client accepts only if it is unchanged.
A dead shard causes no new commit, so the records stay still. A new leader starts them at its max version. The check covers absent keys, deletions, counters and scans alike, because it looks at no row.

| Rejected | Why |
|---|---|
| The answer lists the keys of undecided votes | Hundreds for each shard and round |
| The answer lists their participants | In an outage, every shard has a vote with the dead one |
| The client asks after its read | A change of the leader between the two loses the decision |

Pins, and so backups, always had the query, and need every shard.

## Format 6

The query is a request of format 6, so a new session is safe with any node. Such a node ignores the silent shards, and returns the latest state.
A session of 0.3.0 runs the query only for a read that is marked as in doubt, so all latest reads are marked once format 7 is active. It then pays the direct query, and fails on changed keys while any shard is dead.
Until the finalization it depends on the cluster time as before. Marking earlier would multiply the load during an upgrade, in which the applications come last.

## The order of commits

The first row below was too wide: with correct raw clocks, [holdover](holdover.md) keeps the order in a partition.

The same query could order read-write transactions: each would ask all shards first. It does not close the remaining rows of the guarantees.

| Row | Why it stays |
|---|---|
| A node is not synchronized | Cut two groups apart, and let each of two clients reach one. The second group gets the same messages whether or not the first has just committed, at any version. It can only refuse, and the shards must serve without the metadata shard and beside dead ones |
| A raw clock is wrong, and no message shows it | No node knows when to ask, so each commit would have to. With the figures above, that misses the p99 of 50 ms, and it fails in the same partition |
| A leader's clock stops, and its term ends before the withdrawal | The same: the next leader cannot tell that vote from a delayed one |

While all shards answer, an unsynchronized leader could ask before each vote. I did not build that: it would add the slowest shard to every commit during an outage, and still promise nothing, because one silent shard voids it.
These faults reorder the versions of transactions without a common key or token. Each read and default snapshot stays fresh, and the history serializable.
`SnapshotFreshnessTest.ordersCommitsOfGroupsThatCannotReachEachOther` shows the first two, and is expected to fail.

## The simulator

Seeds with time errors let raw clocks jump and stop, cut the affected group off, and restart all nodes but one with earlier wall clocks. They check freshness without any exemption, and do not check the order of versions.

| Faults, with the fix reverted | Seeds with a stale snapshot |
|---|---|
| Random clusters; only time samples are dropped | 0 of 150 |
| Two disjoint groups | 0 of 100 |
| The groups are cut apart, and half of the transactions are followed by a write and a snapshot | 7 of 100 |

Presumably acknowledgements and watermarks, which carry the time too, had repaired each error first. With the fix, none of 700 seeds had a stale read. One of them hung after several confirmations of disks.
