# The leader's memory, and proposal rounds

Two changes made while preparing the stall measurements. Both are first steps: the roofline is not written yet.

## Rows outside the collector's work

**Problem.** On three 4-core machines at 5,000/s (`baseline`, 2M keys), commit p99 was 104 ms, and 56 ms with warm JVMs. The GC
log showed a young pause of 14 to 47 ms every second, with only about 7 MB promoted. The key table was an access-ordered
`LinkedHashMap` of row objects: each access wrote pointers into old objects, whose cards the next pause had to scan, and each
new row and decided attempt was copied several times. On one machine at 25,000/s the pauses were 31 to 42 ms, every 170 ms.

| Option | Result |
|---|---|
| ZGC with `ZCollectionIntervalMinor=1.5` | One run on the same machines: commit p50 20 ms instead of 11, p99 133 ms. Not investigated further. |
| Keep objects only for keys in use, and everything else as bytes | Chosen (`6a09e77`) |

- `RowCache` is a ring of 1 MiB arrays with a lossy, bucketed index. A key's object exists only while it is pinned or unwritten.
- Read versions of other keys moved into 4,096 slots. This replaces the single default of `reads-without-leases.md`.
- A decided attempt stays in memory only until the store has it. 16,384 slots of creation times replace the last 8,192 outcomes
  of `who-picks-the-version.md`. An id from the future now affects one slot, not the shard.
- The write-back buffer drops a vote as soon as it is decided, and packs outcomes on the loop.

The highest rate on one machine rose from 7,500/s to 17,500/s (`baseline.md`). That comparison includes other commits, so this
change's own gain is not isolated. Pauses on 2-core nodes were then 5 to 18 ms, every 3 to 10 s, at a much lower load per node.

## Paced proposal rounds

**Problem.** On 30 two-core machines with 300 shards, 2,000/s with 10 keys cost 6 ms of server CPU per commit, 39 packets and 14
syncs. A node's machine was 60% busy, half of that in the network tunnel. Nearly every request had a log entry of its own.

**Change.** The leaders of a loop propose together, at most once per half round trip (0.4 to 1.5 ms). A decision starts no round;
it waits up to 10 ms for the next one.

| 30 machines, single runs of 10 s | Packets | Syncs | Server CPU | Commit p50 / p99 |
|---|---|---|---|---|
| 1,000/s before | 74.6 | 27.6 | 10.4 ms | 11.7 / 30.7 ms |
| 1,000/s after | 64.0 | 24.7 | 10.8 ms | 12.3 / 27.5 ms |
| 2,000/s before | 39.3 | 13.7 | 6.0 ms | 15.2 / 35.3 ms |
| 2,000/s after | 35.8 | 13.5 | 7.1 ms | not recorded; one second had a p99 of 167 ms |

**No gain in CPU or latency there**, against the expectation. A node saw about one request per millisecond, so an interval of 1 ms
merged few of them. The "after" runs followed a restart, with less JIT warm-up.

On one machine at 5,000/s (2M keys), servers sent 17 packets per commit with 3.1 syncs and 2.3 ms of CPU, against 23 to 33
packets, 3.7 to 4.0 syncs and 1.8 to 2.2 ms for the baseline. Those runs were not side by side, and other changes lie between them.
The rounds stay for now because they lower the packet and sync counts. Whether they pay has to be measured at full load.
