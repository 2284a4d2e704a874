# Measurements of earlier builds

These were the two pages of figures in the manual at `a048fa77`.

## Performance

The limits are: commit p99 ≤ 50 ms, end-to-end p99 ≤ 100 ms, aborts < 5%, failures ≤ 0.1%, and no violation.
[Benchmarks](../docs/benchmarks.md) defines the workload and the figures. All machines were virtual AMD EPYC machines on shared hosts, whose
speed varies by up to a factor of two. Runs use 3 replicas and `fdatasync`, last 10 s unless stated, and violated no invariant. Lists
give one value for each run.

### One machine

Loopback, 3 nodes on 16 of 32 cores, and one disk (`fdatasync`: 0.1 to 0.3 ms).

```sh
bin/intervalkv bench reservation --nodes 3 --shards 15 --loops 5 --server-cpus 0-15 --client-cpus 16-31 \
  --keys 4000000 --rate 40000 --seconds 20 --warmup-seconds 24 --no-check-history
```

| Build, in alternating runs | Limits held | Commit p50, ms | Commit p99, ms | Server CPU per commit, µs | Client CPU per commit, µs |
|---|---|---|---|---|---|
| `38cb798c` | 3 of 3 | 8.0, 7.4, 7.5 | 25, 15, 15 | 184, 148, 157 | 80, 62, 69 |
| Release 0.2.0 | 2 of 3 | 11.1, 8.1, 7.9 | 40, 23, 15 | 223, 196, 183 | 92, 84, 78 |

Shortly before `855b1db3`, three alternating runs of 40 s took 121, 128 and 124 µs of server CPU, against 217, 206 and 200 µs with 0.2.0. They end before the first compaction, which adds 14 µs.
For 180 s, 48,000/s held the limits in one run (commit p99 16 ms), and 64,000/s **missed them in two** (94 and 182 ms).

The host was busy during the first three runs of the table. The runs below have `--keys 1000000 --skew 0`, and warm-ups of 24 to 36 s. On such machines,
PostgreSQL 18.6 saturated at 17,370 and 18,158 commits/s.

| Offered | Build | Limits held | End-to-end p99, ms | Server / client CPU per commit, µs | Longest collector pause, ms |
|---|---|---|---|---|---|
| 55,000/s for 60 s | `fc23a9e` | **1 of 3** | **109, 110**, 92 | 175 / 71 | 12, 9, 13 |
| 36,000/s for 20 s, `--sessions 480 --blocking --proxy` | `8cb1ac7` | 1 of 1 | 53 | 219 / 345 | 10 |
| 24,000/s for 12 s, `--sessions 320 --blocking` | `de78d26` | **0 of 1** | **115** | 483 / 442 | 8 |

One client's median commit of one key on an idle cluster takes 864, 747 and 807 µs (`4987da7`), against 834, 805 and 699 µs with 0.1.0.

On a second machine, whose host withheld 0.4 to 1.1 cores, the three systems ran one after the other, with 14 cores for the clients.
[Peers](../docs/peers.md) has the commands.

| System | Within the limits | Commit p99, ms | Server CPU per commit, µs |
|---|---|---|---|
| IntervalKV `ebd6afe` | 40,000/s in 3 of 3 runs of 20 s; no higher rate was tried | 22, 25, 30 | 250 |
| PostgreSQL 18.6 | 16,875/s in 1 of 2 runs. Later runs, down to 9,749/s, exceeded the end-to-end limit, and the search was stopped | 7 | 620 |
| FoundationDB 7.3.79, with `storage_processes=10`, `resolvers=2`, `transactions=224` and 7 clients | 11,050/s in 3 of 3 runs | 17, 13, 9 | 1,000 |

IntervalKV loses more than FoundationDB if other programs compete for its cores: it then held 21,600/s in only 1 of 3 runs, and FoundationDB 10,800/s in all three.

### Separate servers

One of three servers leads all 12 shards, and the others have `--avoid-leadership`. Runs of 60 s: one shortly before `de78d26`, and two on it.

| Cores per server | Offered | Limits held | Commit p99, ms | Busiest loop |
|---|---|---|---|---|
| 4 | 7,500/s | 3 of 3 | 25, 28, 39 | 53%, 49%, 53% |
| 8 | 15,000/s | **1 of 3** | **52, 58**, 30 | 62%, 57%, 54% |

30 servers and 8 clients of 4 cores, with 100 shards, 20 million keys and default settings, were offered 50,000/s for 90 s, once per build:

| Build | Commit p50 / p99, ms | End-to-end p99, ms | Failures | Server CPU per commit, µs |
|---|---|---|---|---|
| `fc23a9e` | 16 / 41 | **105** | **0.2%** | 480 |
| Release 0.1.0 | 23 / **84** | **1,016** | **2.1%** | 550 |

### Many blocking sessions on separate machines

Servers have 4 cores and clients 8, with one session per 75 requests a second. Each row is one run. The floor is the commit p99 of a program that only sends and syncs the
same messages, on the same machines before and after the run. [The journal](customer-peak.md) has the stages of the latency.

```sh
bin/intervalkv bench reservation --connect NODES --machine-count 25 --machine-index I --coordinator HOST:7900 --keys 60000000 \
  --rate 150000 --reuse-data --sessions 2000 --blocking --proxy --no-hints --warmup-seconds 60 --seconds 180
```

| Servers, clients, offered | Build | Commits/s | Commit p50 / p99, ms | End-to-end p99, ms | Aborts | Failures | Floor, ms |
|---|---|---|---|---|---|---|---|
| 9, 3, 15,000/s for 40 s | `d76b7933` | 14,999 | 13 / 25 | 53 | 0.06% | 0 | 13 before |
| 90, 25, 150,000/s for 180 s | `855b1db3` | 149,612 | 26 / **144** | **688** | 1.4% | **0.25%** | 60, 65; 250, 250 |
| The same machines, with 25 asynchronous sessions and `getForUpdate` | `855b1db3` | 149,836 | 23 / **102** | **367** | 0.16% | **0.11%** | The same |

### 90 servers

This and the following sections, except [A burst](#a-burst), were measured on release 0.1.0 or earlier builds.

90 servers of 5 cores and 25 clients of 6 (600 cores), 300 shards, 60 million keys, and default settings, except that one server avoided
leadership. Their traffic passes tunnels that use the machines' own cores; an idle round trip takes 2 to 3 ms. The hosts withheld 10 to
27% of the CPU time of about one machine in thirteen. Each client machine ran:

```sh
bin/intervalkv bench reservation --connect NODES --machine-count 25 --machine-index I --coordinator HOST:7900 \
  --client-processes 1 --keys 60000000 --rate 150000 --reuse-data --warmup-seconds 50 --seconds 180
```

| 150,000/s offered, on `cf0ad3d` | Commits/s | Commit p50 / p99, ms | End-to-end p99, ms | Aborts | Failures |
|---|---|---|---|---|---|
| 180 s | 149,931 | 21 / **55** | **133** | 0.17% | 0.047% |
| 180 s, on a newly formed cluster | 149,960 | 22 / **54** | **131** | 0.15% | 0.032% |
| `--fault client-death`, 60 s: 1,000 deaths, each resolved within 648 ms | 149,991 | 20 / 47 | **105** | 0.12% | 0.011% |
| 10 keys, three faults of a follower and five of leaders, 110 s | 149,593 | 24 / **64** | **401** | 0.64% | **0.27%** |

**The cluster carries 150,000/s, but misses both latency limits.** Every client exchanges packets with every server, a packet costs 60 to
80 µs at each end, and a commit waits for the slowest of 7.5 shards. [The journal](full-scale.md) has each run and the causes.

A paused follower, or one with a slow disk or link, left the commit p99 of each second at 43 to **61** ms, against 46 to **56** before the
faults. After a leader was paused, slowed, cut off or killed, a shard committed nothing for at most 148 ms. The two survivors of a
leader get half as much load again, and up to 3.5% of the requests of a second were refused.

These variants precede the [pacing of compactions](../docs/storage.md#compaction), or a part of it. On those commits the plain
run had a commit p99 of 73 to 118 ms and 1 to 3% failures.

| Variant, one run each | Commit | Commits/s | Commit p99, ms | Aborts | Failures |
|---|---|---|---|---|---|
| `--no-hints`, 60 s | `3734c3a` | 148,777 | **72** | **6.1%** | **0.8%** |
| `--counters --skew 0.99`, 30 s | `c19bbad` | 149,884 | **146** | 0.1% | **0.12%** |
| `--rate 50000 --keys 1000000 --skew 0`, 12 clients, 40 s | `c19bbad` | 44,593 | **82** | **27%** | **11%** |

### Cluster size

| Servers | Client machines | Offered | Commit | Commits/s | Commit p50 / p99, ms | End-to-end p99, ms | Server CPU per commit, µs |
|---|---|---|---|---|---|---|---|
| 9 | 3 | 15,000/s, 25 s | `b855e48` | 14,997 | 13 / 27 | 52 | 461 |
| 9 | 3 | 22,000/s, 20 s | `b855e48` | 22,002 | 20 / 48 | **109** | 372 |
| 90 | 25 | 100,000/s, 40 s | `b855e48` | 99,992 | 23 / **51** | **110** | 711 |
| 90 | 25 | 150,000/s, 180 s | `b855e48` | 149,946 | 25 / **60** | **162** | 522 |
| 201, with 3 or 5 cores and 402 shards | 22 | 130,000/s, 45 s | `b855e48` | 126,245 | 51 / **123** | **1,036** | 1,041 |

At the same load per server, 90 servers commit 88% as much per CPU second as 9. They reach the latency limits at **45%** of the
rate per server, and more servers are slower still, because each adds packets to every client.

On 30 servers with zones set 10 ms apart, 15,000/s with `--skew 0` missed one limit narrowly: commit p50 30 ms, p99 49.9 ms, end-to-end
p99 **100.4** ms, and no election (`c85714d`, one run of 60 s).

### A stalled leader

Five faults of nodes that lead shards, on 30 servers at 3,000/s. [Measurements](#failover-on-30-machines) has the command and the times.

![Throughput, latency and aborts during five faults of leaders](leader-stall.svg)

### The round trip

`--round-trip-ms` uses a proxy, which adds a delay of its own. A commit takes two round trips: one client's median is
0.8 ms without the proxy, 4.9 ms with `1.5` and 5.8 ms with `2`. The tables give the resulting round trips, 2.0 and 2.5 ms.
Under load, the proxy competes with nodes and clients for the 32 cores.

### Contention

The key counts are scaled down with the rates: 20 keys for each transaction per second in the rows with `--skew 0`, and 400 in the
others on one machine. The cluster is that of [failover](#failover-on-30-machines), with 6 million keys unless stated.

| `bench reservation` | Where | Commit | Limits held | Aborts | Commit p99, ms | End-to-end p99, ms |
|---|---|---|---|---|---|---|
| `--rate 10000 --keys 200000 --skew 0` | One machine, 2.0 ms | `689e028` | 3 of 3 | 1.1%, 0.8%, 1.2% | 36, 34, 35 | 95, 82, 93 |
| `--rate 20000 --keys 400000 --skew 0` | 30 servers, 2.7 ms | `0ab1cfc` | **0 of 1** | 4.4% | 35 | **140** |
| `--rate 5000 --no-hints` | One machine, 2.5 ms | `6dfb42f` | 3 of 3 | 0.9%, 0.8%, 0.8% | 21, 15, 15 | 38, 33, 34 |
| `--rate 15000 --counters --skew 0.99` | 30 servers, 2.5 ms | `0ab1cfc` | 1 of 1 | 0 | 31 | 44 |

With `--skew 0.99` on records, some are offered more than 60 writes/s, and 5 to 23% of all requests fail. The figures below are those
of the requests that avoid these records. They keep the limits at 2 ms on a quiet host, but **not with a slower or less steady commit**,
which lowers the rate that one key can take.

| Rate | Where | Commit | Limits held | Aborts | Commit p99, ms | End-to-end p99, ms |
|---|---|---|---|---|---|---|
| 2,000/s | One quiet machine, 2.0 ms | `0ab1cfc` | 3 of 3 | 0.4 to 0.5% | 13 | 41, 46, 57 |
| 2,000/s | The same with CPU steal | `689e028` | **4 of 6** | 0.5 to 1.0% | 15 to 21 | 178, 97, 84, 47, 59, 255 |
| 3,000/s | One quiet machine, 4.0 ms | `f024065` | **0 of 3** | 1.1 to 1.4% | 21 to 23 | **118, 158, 114** |
| 2,000/s | 30 servers, 2.3 ms | `0ab1cfc` | **0 of 1** | 1.9% | 19 | **545** |
| 10,000/s | 30 servers, 2.5 ms | `0ab1cfc` | **0 of 1** | 2.0% | 34 | **3,097** |

The other rows precede the [queue delay](../docs/protocol.md#intents), without which the runs at 4.0 ms took 514 to 1,458 ms.
A release counts as touching an overloaded record also after the hot set has moved, because it waits behind that record's
backlog. Use a counter for a resource that takes more than about 50 writes/s. [The journal](hot-keys.md) has
the gain of each mechanism, and simulated runs at full scale.

### One key

Runs of 5 s, without aborts or failures. The first row is `689e028` on 32 cores; the others are `6dfb42f` or older on 16.

| `bench hot-key` | Round trip | Commits/s | End-to-end p99, ms |
|---|---|---|---|
| `--clients 8` | 2.0 ms | 152, 132, 139 | 61, 71, 73 |
| `--clients 8` | 2.5 ms | 111 | 80 |
| `--clients 120`, before `6dfb42f` | 2.5 ms | 109 | 1,172 |
| `--counters --rate 5000` | 2.5 ms | 5,002, 4,996 | 11, 10 |
| `--counters --rate 20000` | 2.5 ms | 20,000, 20,007 | 16, 11 |

### A burst

One run each, with a burst of 10 to 15 s and 3 nodes on about half of the cores. Other programs shared the machine of the runs with under 32 cores.

```sh
bin/intervalkv bench reservation --server-cpus 0-3 --client-cpus 4-7 --keys 1000000 --skew 0 --rate 5000 \
  --burst-rate 30000 --burst-seconds 10 --sessions 200 --blocking --proxy --seconds 21 --warmup-seconds 10
```

| Sessions | Cores | Offered before; in the burst | Commits/s in its first 5 s | Afterward | Within the limits after, s |
|---|---|---|---|---|---|
| 4 asynchronous | 8 | 10,000; 70,000 | 12,600 | 19,400 | 1 |
| 200 blocking, through the proxy | 8 | 5,000; 30,000 | **2,600** | 12,400 | 2 |
| 800 blocking, through the proxy | 16 | 12,000; 72,000 | **2,900** | **3,900** | **Over 5** |
| 8 asynchronous | 32 | 40,000; 240,000 | **23,700** | **37,700** | **Over 4** |
| 800 blocking, through the proxy | 32 | 20,000; 50,000 | 18,400 | 21,500 | 3 |
| The same | 32 | 20,000; 120,000 | **64** | **26** | **Over 4** |

The first seconds go to the backlog, the collector and the compiler. The last run had 2,389 unknown outcomes. The one on 16 cores had 17, and had already collapsed during its cold start.

### Sizing

| For 150,000 reservations/s and 2 TB | Figure | Basis |
|---|---|---|
| Server CPU | 79 cores (522 to 529 µs per commit), or 0.88 on each of 90 servers | Measured, with 60 million values of 256 bytes |
| Client CPU | 18 cores (119 µs per commit), with one session per 6,000/s | Measured |
| Cores per server | 4: a loop is 60% busy, and takes 1.5 times the leaders if a neighbor fails | Extrapolated; 2 cores missed the limits where the network used 0.6 of them |
| Socket writes per second | 5,000 per server, and 11,000 per client | Measured |
| Network | A round trip p99 of a few ms at those packet rates, and no CPU steal | Extrapolated: no run has kept the limits at this rate |
| Disk | 12 TB, or 133 GB per server: 3 replicas at [twice the live data](../docs/operations.md#disk-space) | Extrapolated from 3 GB; no run has held 2 TB |
| Memory | 8 GiB per server. It [does not grow with the data](../docs/operations.md#memory), but a row outside the cache costs a disk read | Extrapolated |

## Measurements of faults and resources

[Performance](#performance) has throughput and latency, and defines the limits; bold figures exceed them. "One machine" is a shared virtual
machine with 32 AMD EPYC cores and one disk. "Recorded in" names the commit that added a figure, where the measured commit was not noted.

### Failover on 30 machines

30 nodes with 4 cores each in 3 zones, 300 shards, and 4 client machines with 5 cores each. They are virtual machines about 2.5 ms
apart, whose network is tunneled through their own cores. The hosts withheld 5 to 6% of their CPU time, and up to 18% from one.
Each fault ran once, for 7 or 8 s. No run had a violation or a failed request.

```sh
bin/intervalkv bench reservation --connect NODES --machine-count 4 --machine-index I --coordinator HOST:7900 \
  --client-processes 1 --rate 3000 --keys 6000000 --keys-per-transaction 10 --reuse-data \
  --warmup-seconds 15 --seconds 60 --timeline run.csv
```

| Run, on commit `bb50d67` | Window | Commit p99 | End-to-end p99 | Aborts |
|---|---|---|---|---|
| No fault, at 8,000/s for 60 s, on new JVMs; no election | Whole run | 36 ms | 69 ms | 0.02% |
| | Worst 1 s | **56 ms** | **106 ms** | |
| At 3,000/s, a node that leads no shard is paused, gets a disk with 20 operations/s, then 100 ms of link delay (55 s); no election | Whole run | 25 ms | 47 ms | under 0.01% |
| | Worst 1 s | 49 ms | 76 ms | |
| At 3,000/s, five nodes that lead 10 shards get one fault each, as below (60 s); every 10 s window keeps the limits | Whole run | 28 ms | 55 ms | under 0.01% |
| | Worst 1 s | 48 ms | **151 ms** | |
| At 8,000/s, 750 clients die in mid-commit in 45 s (`--fault client-death`, 3 to 12 keys); each is resolved within 628 ms | Whole run | 32 ms | 61 ms | 0.03% |
| | Worst 1 s | 42 ms | 78 ms | |

The first two fault runs use 3,000/s, because at 8,000/s single seconds exceed the limits without a fault. The
median second's commit p99 was 23 ms before the follower's faults, and 23 to 25 ms during them.

| Fault of a node that leads shards | Longest time in which one of its shards committed nothing | End-to-end p99 of that second |
|---|---|---|
| Paused | 117 ms | **104 ms** |
| Cut off | 137 ms | **127 ms** |
| Killed | 160 ms | **145 ms** |
| Link adds 100 ms | 154 ms | **151 ms** |
| Disk with 20 operations/s | 62 ms | 56 ms |

That time is an upper bound of the failover: it reached 62 ms in the run without a fault. The killed node took much longer than in
simulation, for a reason that is not known.

### Failover in simulation

The scenarios of `FailoverTest`, in simulated time with a round trip of 2 ms, recorded in `820a6e7`. The figure is the slowest transaction in 40
seeds, of which the test runs four. Without a fault it is about 20 ms.

| Fault of the leader's node | After 25 s of uptime | In the first second |
|---|---|---|
| Killed | 34 ms | 37 ms |
| Paused, without power, or cut off | 98 ms | 191 ms |
| Receives nothing | 120 ms | 256 ms |
| Cut off from clients only | 118 ms | 117 ms |
| Disk takes 400 ms, or hangs | 121 ms | 118 ms |
| Link adds 25 ms or 100 ms each way | 186 ms | 228 ms |
| Replication is throttled to 10 KB/s or 100 B/s | 183 ms | 150 ms |
| Thread runs for 1 ms in every 51 ms | 202 ms | 203 ms |

The election timeout, 51 to 68 ms from the last heartbeat, dominates the time of a paused leader. The election itself takes 7 to 14 ms.

### Maintenance under load

```sh
bin/intervalkv bench reservation --fault membership --rate 5000 --server-cpus 0-23 --client-cpus 24-31 --loops 2 \
  --warmup-seconds 10 --seconds 150
```

This [scenario](../docs/benchmarks.md#faults) grows a cluster from 3 to 6 nodes, loses one permanently, drains another, and restarts the rest in turn.
`MembershipUnderLoadTest` runs a small version.

Three runs of commit `8208a18` on one machine, with 12 shards and 2 million keys. Each held
the limits, with no failed request, no violation and at most 0.01% aborts. The steps ended after 105 to 111 s.

| Commit p99 / end-to-end p99, ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Whole run | 11 / 23 | 15 / 33 | 13 / 28 |
| Worst 10 s | 31 / 55 | 32 / 72 | 30 / **104** |
| Worst 1 s | **66** / **109** | **76** / **120** | **78** / **172** |

The limits apply to the whole run. The worst second of each run followed the start of a restart. On `ebd6afe` and a host that withheld
1 to 4 cores, the limits held in 2 of 3 runs; the third had an end-to-end p99 of **106** ms.

| Step | Duration |
|---|---|
| Start three nodes in turn, and balance replicas and leaders | 24 to 30 s |
| Rebuild 7 replicas of about 45 MB, after a rebuild delay of 12 s | 8 s |
| Drain 7 replicas | 8 s |
| Restart a node, until it leads its shards again | 12 to 13 s |

The [upgrade runbook](../docs/operations.md#upgrade), with a rollback, held the limits in one run of commit `454cf1b1`: three nodes with 2 cores each, 2,500 requests/s from an old client, commit p99 32 ms, end-to-end p99 69 ms and
no failed request. Its worst 10 s had a commit p99 of 189 ms. [The journal](rolling-upgrades.md#results) has the other runs, two of which missed the limits.

### Large values

Six virtual machines with 4 cores, 2 ms apart, ran `server --shards 4 --memory-mib 4096` at commit `54c4fc1`, so each held two
replicas of 6.6 GB. Compactions and blob collection were running. Two more machines ran these commands:

```sh
bin/intervalkv bench documents --connect NODES --reuse-data --keys 816000 --rate R --seconds 66
bin/intervalkv bench reservation --connect NODES --reuse-data --keys 800000 --rate 2000 --seconds 60
```

| Documents per second | Condition | Runs within the limits | Reservations: commit p99, ms | End-to-end p99, ms | Documents: read p99, ms |
|---|---|---|---|---|---|
| 250 | 16 GiB per machine | 3 of 3 | 37, 22, 28 | 68, 50, 55 | 117, 55, 51 |
| 250 | 4.4 GiB per machine, page cache included | 1 of 1 | 25 | 45 | 49 |
| 250 | 30 s after a restart of all nodes | **0 of 1** | 34 | **120** | 71 |
| 250 | An erased node is rebuilt, in 128 and 169 s | **1 of 2** | **70**, 48 | **309**, 90 | 185, 177 |
| 500 | | **0 of 1** | **63** | **165** | 356 |

No request failed, and under 0.1% of the attempts aborted. The peak resident size was 3,479 MiB, and a node used up to 18 GiB of disk.
The hosts withheld up to a quarter of a server's CPU time, and the link of such a server saturated near 50 MB/s. Each leader sends that
much at 500 documents/s.

A flood: `bin/bench-mixed DIRECTORY 10 --keys 200 --value-bytes 4194304 --rate 300` offers about 10 times what is served, beside 2,000
reservations/s on 6 nodes with 2 cores and 4 GiB each. Three runs of `fc959e3` on one machine:

| Reservations: commit p99 | End-to-end p99 | Failures | Limits held | Documents served per second | The others |
|---|---|---|---|---|---|
| 52, 26, 45 ms | 95, 54, 83 ms | 0 | 2 of 3 | 31, 21, 28 | Refused by their session or not started by the generator; one unknown outcome |

### Memory and disk space

Peak resident size (`VmHWM`) of nodes with 2 cores, without a limit on the page cache; one run each on one machine, recorded in `e811d45`.
Overload means `bench documents --value-bytes 4194304` at 5 times the capacity or more.

| Bound | Nodes | Load | Peak |
|---|---|---|---|
| 4,096 MiB | 1 | Loading 13.4 GB of documents, then 300 requests/s | 2,233 MiB |
| 4,096 MiB | 1 | The same data, then overload from 16 sessions | 3,082 MiB |
| 4,096 MiB | 6 | Reservations beside 1,500 documents/s; beside overload | 1,236; 1,650 MiB |
| 1,024 MiB | 3 | Overload, half of it updates | 925 MiB |

Disk use of the state of one node with 2,780 MiB of documents, 4 event loops and 8 cores of a busy 32-core virtual machine, at commit `70c644a`.
The command is `bench documents --connect NODE --keys 90000 --update-percent 100`, and the size was sampled every 5 s.

| Further flags | Runs | Updates per second | Peak size | Peak of the files that [await deletion](../docs/storage.md#compaction) | 2 minutes later |
|---|---|---|---|---|---|
| `--rate 100 --seconds 300` (25 MB/s) | 1 | 100 | 5,905 MiB | 814 MiB | 3,665 MiB |
| `--rate 300 --seconds 150` (overload) | 4 | 174 to 291 | 7,119 to 9,010 MiB | 1,234 MiB | 3,676 to 3,746 MiB |

RocksDB slowed or stopped writes in none of these runs.

### Background traffic

```sh
bin/intervalkv simulate --seed 1 --scale 30,100,1000   # about 4 minutes
```

One run of `6bc0d3d`. The [simulator](../docs/simulation.md) forms each cluster with production settings, 10 replicas and 2 client processes per node.
The figures are packets that a node sends or receives, as mean / busiest node. "Active" counts heartbeats and watermark reports
while each client runs one transaction in 2 s, which is too little for heartbeats to travel with entries.

| Nodes | Shards | Clients | Formation, in total | Active, per second | Idle, per second | Watermark delay |
|---|---|---|---|---|---|---|
| 30 | 100 | 60 | 44 / 184 | 362 / 374 | 16 / 25 | 6 s |
| 100 | 333 | 200 | 51 / 476 | 762 / 781 | 32 / 45 | 9 s |
| 1,000 | 3,333 | 2,000 | 143 / 6,245 | 765 / 799 | 32 / 56 | 10 s |

30 nodes form separate triples. 100 and 1,000 are no multiples of 3, so each node has 4 peers.

An idle node with one loop and 11 replicas uses 1.3% of a core after it has served load, and 1.8 to 2.1% in its first minute, while its code is
being compiled. The loop and its disk threads take 0.7%. These are the sums of `/proc/PID/task/*/schedstat` over 15 to 20 s, for the nodes of
`cluster start --directory D --shards 10 --loops 1` on one busy machine, recorded in `00c958b`.

### TLS

```sh
bin/intervalkv bench reservation --nodes 3 --shards 15 --loops 5 --server-cpus 0-15 --client-cpus 16-31 \
  --keys 1000000 --skew 0 --rate 30000 --seconds 15 --warmup-seconds 18 --no-check-history [--tls]
```

Medians and ranges of three alternating runs of `e2a3e8c` on one machine. A handshake costs a node about 2 ms of CPU.

| | Server CPU per commit, µs | Client CPU per commit, µs | Commit p50, ms | Commit p99, ms |
|---|---|---|---|---|
| Plaintext | 350 (348 to 354) | 91 (86 to 95) | 4.4 (4.1 to 4.5) | 11.2 (9.6 to 14.6) |
| `--tls` | 375 (375 to 379) | 104 (104 to 109) | 4.4 (4.4 to 4.7) | 13.2 (12.9 to 17.5) |

### Scans and bulk loads

One run each on an 8-core virtual machine with the client and three nodes: `server --shards 12 --loops 1 --memory-mib 1024 --warmup-seconds 0`. The code
is that of `573a575e` in these areas. Latencies are medians through the blocking API.

| Call | Time |
|---|---|
| The first row of a queue after 1 million deletes under a pin; directly after a restart of all nodes | 4 ms; 15 ms |
| The same after 5 million deletes | 2 ms |
| `getAll` of 10,000 rows of 256 bytes | 34 ms |
| A scan of these rows, forward / reverse | 36 / 45 ms |
| The same with 3 retained versions per row; with 30 | 58 / 69 ms; 230 / 257 ms |
| `backup`, `restore` and `import` with `--unthrottled`: 100,000 rows of 1,000 bytes | 2.4, 6.0 and 7.8 s |
| The same for 2 million rows of 200 bytes | 4.6, 20 and 30 s |

Eight threads loaded 7.3 GB into one such node with 4 shards and 4 cores in 200 s, as transactions of 200 rows of 2,000 bytes. None failed, and the slowest took 0.7 s.

### Gateway

128 asynchronous callers that read and update 6 keys, on the machine above with nodes of 4,096 MiB. Two runs of 6 s; the machine's speed varied by a factor of 2.

| | Java client | Gateway, four connections |
|---|---|---|
| Transactions/s | 15,300; 9,600 | 8,000; 11,100 |
| CPU time per transaction in the client or the gateway | 20; 50 µs | 155; 83 µs |
| One get of 256 bytes at a time | 0.5; 1.3 ms | 0.8; 2.3 ms |
| One get of 4 MiB at a time | 3.1; 8.8 ms | 6.5; 21 ms |

### Backup

Two backups with the default limits ran during each of two runs of `bench reservation --keys 150000 --skew 0 --seconds 100 --warmup-seconds 35` on `e9f33845`.
One node with one loop and 4 shards had 2 cores of a busy virtual machine. The table has medians over the seconds with a backup, and over those without one.

| Offered requests/s | Commits/s, with / without | Commit p99 in ms, with / without | End-to-end p99 in ms, with / without |
|---|---|---|---|
| 4,000 | 4,002 / 4,001 | 15.9 / 14.4 | 29.4 / 28.8 |
| 12,000, an overload | 4,985 / 4,755 | 130 / 139 | 926 / 987 |

Single seconds of the first run exceeded a commit p99 of 50 ms with a backup (72 ms) and without one (65 ms).

No run on several nodes has shown that a backup keeps the latency limits. Three runs of the following command on `ebd6afe` missed them, with a
commit p99 of **95**, **85** and **59** ms. Their host withheld 4 to 6 cores, and there was no run without a backup, so the backup's share is unknown.

```sh
bin/bench-backup /tmp/cluster /dev/shm/backup --keys 1000000 --skew 0 --rate 25000 --warmup-seconds 25 --seconds 40 --no-check-history
```

## One machine, before real-time threads

Three nodes with 5 loops on 16 cores, 15 shards and 4 million keys. The first two rows alternated, and end before the first compaction.

| Offered | Build | Limits held | Commit p99, ms | Server CPU per commit, µs | Client CPU per commit, µs |
|---|---|---|---|---|---|
| 40,000/s for 10 s | `5e1d1b91` | 3 of 3 | 17, 15, 26 | 155, 136, 176 | 68, 59, 67 |
| The same | Release 0.2.0 | | 23, 22, 23 | 208, 191, 179 | 93, 88, 75 |
| 48,000/s for 180 s | `d03b189e` | 1 of 1 | 16 | 139 | |
| 48,000/s for 180 s, with one disk stall of 5 s | `01fc6e1d`, patched | **0 of 1** | **62** | | |
| 64,000/s for 110 s | `ac93e036`, patched | **0 of 1** | **71** | 172 | |
