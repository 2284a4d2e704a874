# The recorded check at full size

## The question

Clients' requests have been recorded and checked under faults only on one machine, with at most 16 nodes and a few hundred transactions a second. The runs on 90 servers lasted under 4 minutes, had one kind of fault each, and checked a sample of one workload.

Do the promises hold with 90 servers in three zones, 300 shards, 60 million keys and 150,000 reservations a second, during 20 minutes of kills, pauses, partitions and power losses? Does any node exit, or fail to recover?

One machine cannot answer that. It has neither 30 groups, most of which hold no replica of the metadata shard, nor the unsynced writes, backlogs and repairs of that rate.

## The answer

**One run of 21 minutes on `039fb2cd` had no violation, and no node exited by itself.** An independent tester made it, with a load and a checker that are not part of the project.
The later changes of the product, among them `4299becf`, `977aa904` and `df1a49ee`, have not run at this size.

## Method

- **Servers.** 90 of 4 cores in three zones, with 300 shards, 8 GiB of disk each and default settings, without TLS. The hosts withheld 5.8% of their CPU time.
- **Background load.** `bench reservation --keys 60000000 --rate 150000` on 25 machines, in two runs of 520 and 560 s. Loading took the first 45 s, and the first verification paused the load for 60 s.
  To fit the budget, these machines had 4 cores and one asynchronous session each. So this is not the profile of 2,000 blocking sessions.
- **Recorded load.** For 1,260 s, one more machine recorded every request and response of three client processes, one of them behind a proxy, of streams through two gateways, and of feed consumers. They share one monotonic clock.
  They ran bookings, scans, counters, TTLs, idempotent and cancelled calls, snapshots, pins and outcome queries on keys of their own.
- **Checker.** It replays the commits in version order, and compares each response with that state and with all earlier acknowledgements.
- **At the end:** 204,348 outcome queries, including all 15,108 ids without a definite result; a read of all recorded namespaces; and `status --verify-replicas`.

| Target | Faults |
|---|---|
| All servers | Two power losses; two partitions into three zones |
| A zone | A power loss, SIGKILL, SIGTERM and a pause of 7 s; partitions of 12 and 35 s, the latter with a kill and a power loss in the other zones; a one-way partition; 60 ms and 2% loss to another zone |
| A group | SIGKILL; a pause of 7 s; a power loss of the metadata shard's group; a partition between that group and another |
| The metadata shard's leader | Two kills, SIGTERM, two pauses, repeated stalls, an empty disk and a clock step of 20 s. Each of its members was cut off in turn |
| Other nodes, mostly leaders | Kills, pauses, stalls, partitions, an empty disk, an old disk, a slow disk, and a drain with a kill during its moves |
| Recorded clients, proxy and gateways | 61 kills and 105 pauses |

## Results

The record has 782,416 attempts, of which 505,314 committed, and 12,932 deletions of expired rows.

| Promise | Evidence | Result |
|---|---|---|
| P1, durability | The final read equals the replay. All 301 shards have equal replicas. The benchmark verified its data after 148.9 million commits | Held |
| P2, atomicity and serializability | 2.3 million reads, 328,000 scans, 1.7 million writes and 149,000 adds. The benchmark checked the history of 1.5% of its keys, in 17 million transactions | Held |
| P3, session order and fresh reads | Every attempt | Held |
| P4, outcomes | 14,787 unknown results in the record, and 55,237 in the benchmark's measured periods | Held |
| P5, no service without a majority | None of the 124 attempts that began while the zones were cut from each other was served meanwhile. No read was stale | Held |
| Real-time order | **No attempt was exempt.** 25,390, or 3.2%, ran within 1 s of a report of an unsynchronized node, which earlier checks exempted | Held |
| Idempotency keys and cancellation | 21,088 commits, 16,961 replays and 7,930 cancellations | Held |
| Snapshots and pins | 61,531 snapshots, and 167 enumerations | Held |
| Feeds and TTLs | 1.0 million changes to 180 consumers. No row was deleted early, or without a TTL | Held |
| S1 to S3 | Not judged, because the faults included total outages. The two runs committed 136,700 and 138,900 a second, and failed 8.8 and 7.4% of their requests | |

Backups, upgrades, TLS and confirmations were not part of the run.

### Exits, stalls and outages

All 78 exits followed a signal: 46 after SIGKILL, and 32 with code 0 after SIGTERM. All 34 restarts inside a process followed an injected pause of 7 or 8 s. The event loops logged 1,593 stalls; the 16 above 1 s were injected pauses.
No shard needed an operator.

| Fault | `status` showed shards that do not commit for | Why |
|---|---|---|
| Power loss of all servers, started after 2 s | 42 and 39 s | Half of the nodes listened 11 to 12 s after their start, and the last after 26 s. Each shard needs all its voters |
| A group is killed for 5 s, or loses power for 10 s | 23 and 31 s | The nodes warm up for about 11 s first, although their shards have no majority |
| A group pauses for 7 s | 15 s | Its nodes restart inside their processes |
| The one-way partition of a zone, for 8 s | 8.5 s, for 20 shards | Two nodes of the other zones had begun to listen 3 s earlier, and were not yet admitted |

Votes stayed undecided for up to 42 s across these outages.

- **The warm-up lengthens an outage.** It timed out three times. After the second power loss, those two nodes were the last to listen.
- **The disk reserve follows bursts.** 28 nodes warned that they were below it, some with 6.5 of 8 GiB free, because it is 60 s of their present writes. No pin or feed ended. At most 3.7 GB were in use.
- **2 to 4% of the background requests failed before the first fault.** That was not traced. Late in the run, under 0.01% failed between the faults.

## The checker can fail

27 kinds of violation were planted together in a copy of this record, such as a write skew, a lost row, a changed outcome, a stale read and an early expiry. The checker reported 26.
It reported the last, a commit during an outage, when that was planted alone; another corruption shifts the time of the same attempt.

## On one machine

Seven runs on `5b74fc13`, with 3 to 6 nodes and overlapping faults, recorded 187,045 attempts without a wrong answer. 24,072 of them, or 13%, ran beside an unsynchronized node, and none was exempt.
The machine was overloaded by other work. In one run, a restart during an outage missed the harness's limit of 15 s: the JVM took 14 s to listen, and the shards served 6 s later.
A rehearsal on six separate servers, with `580a7d11`, recorded 70,406 attempts without a violation.
