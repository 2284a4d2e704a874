# The baseline

The first commit that runs the whole reservation benchmark is `21d7a90118b7ab6fe9b39351f32b6b2e22d69356`, tagged
`baseline`. **Its highest rate within the limits is 7,500 transactions/s.** Later versions are measured against it.

## Method

One otherwise idle virtual machine (32 cores of an AMD EPYC, one disk), over loopback. Each commit gets one cluster, and
one run per rate on it: up a ladder until the limits break, then by bisection to a step of 2,500/s.

```sh
taskset -c 0-15 bin/intervalkv cluster start --directory D --loops 4    # 3 nodes, 12 shards
taskset -c 16-31 bin/intervalkv bench reservation --connect CONNECT --keys 1000000 --skew 0 \
  --rate RATE --seconds 10 --warmup-seconds 8 --no-check-history --json
```

Each run loads the resources again and checks the invariants; none found a violation. Both commits use plain reads in the
benchmark. A first run of 3 s warms up the nodes. All runs are listed, in their order.

## Runs

Latencies are in ms. CPU (µs) and packets are per commit, for servers / clients.

| Commit | Offered | Committed/s | Limits | Aborts | Failures | Commit p50 / p99 | End-to-end p50 / p99 | CPU | Packets | Syncs | Elections |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `baseline` | 8,000 (warm-up, 3 s) | 7,996 | held | 0.62% | 0 | 2.2 / 18.2 | 4.6 / 37.9 | 1,335 / 282 | 21.1 / 9.1 | 1.84 | 0 |
| | 10,000 | 9,243 | **missed** | 10.10% | 0 | 3.1 / 455 | 6.3 / 1,827 | 1,262 / 285 | 18.4 / 9.9 | 1.24 | 1 |
| | 5,000 | 4,998 | held | 0.34% | 0 | 2.1 / 13.4 | 4.4 / 31.0 | 2,092 / 356 | 29.8 / 12.1 | 2.94 | 0 |
| | **7,500** | 7,494 | held | 0.73% | 0 | 2.9 / 20.4 | 6.4 / 38.4 | 1,505 / 255 | 18.9 / 8.7 | 1.54 | 0 |
| | **7,500** | 7,500 | held | 0.96% | 0 | 2.3 / 36.6 | 4.8 / 71.7 | 1,585 / 258 | 20.5 / 9.6 | 1.74 | 0 |
| | **7,500** | 7,498 | held | 0.37% | 0 | 1.9 / 10.7 | 4.0 / 20.2 | 1,477 / 254 | 25.1 / 10.7 | 2.12 | 0 |
| `7584244` | 8,000 (warm-up, 3 s) | 7,994 | held | 0.30% | 0 | 1.8 / 5.8 | 3.7 / 11.8 | 1,301 / 257 | 25.2 / 10.3 | 2.16 | 0 |
| | 10,000 | 10,002 | held | 0.85% | 0 | 2.0 / 26.5 | 4.1 / 49.7 | 1,178 / 282 | 22.1 / 11.1 | 1.48 | 0 |
| | 15,000 | 14,961 | held | 1.31% | 0 | 2.4 / 24.7 | 5.0 / 45.6 | 861 / 239 | 16.4 / 10.3 | 0.99 | 0 |
| | 20,000 | 17,181 | **missed** | 13.15% | 4.1% | 3.8 / 404 | 7.1 / 2,310 | 795 / 268 | 12.4 / 10.1 | 0.68 | 14 |
| | **17,500** | 17,500 | held | 2.12% | 0 | 4.3 / 18.2 | 9.3 / 35.6 | 772 / 220 | 11.5 / 9.4 | 0.69 | 0 |
| | 14,000 (30 s) | 13,947 | held | 1.16% | 0 | 2.4 / 27.0 | 4.9 / 59.6 | 913 / 241 | 17.8 / 10.9 | 1.06 | 0 |

`7584244` adds intents, faster failover, and a row cache outside the collector's work (`6a09e77`). At 80% of its highest
rate it had no election in 30 s.

## How far to trust this

- Each failing rate ran once, and so did 17,500/s. In both failing runs the median stayed low and the tail grew to seconds:
  that points to a stall, not to steady saturation. The stalls were not traced, so a repeat may hold a higher rate.
- The servers use 11 to 14 of their 16 cores at every rate above 5,000/s. Batches grow with the load, so the cost per commit
  falls with it. Compare CPU per commit only at equal rates.
