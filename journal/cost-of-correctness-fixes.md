# The cost of the fixes after `54dd0cf3`

Three alternating runs on one machine with 32 cores. None had a violation or an unknown outcome.

```sh
bin/intervalkv bench reservation --nodes 3 --shards 15 --loops 5 --server-cpus 0-15 --client-cpus 16-31 \
  --keys 2000000 --rate 40000 --warmup-seconds 16 --seconds 12
```

| Commit | Server µs per commit | Client µs per commit | Commit p99, ms | End-to-end p99, ms |
|---|---|---|---|---|
| `54dd0cf3` | 175, 175, 179 | 65, 68, 69 | 13.0, 16.2, 14.9 | 38, 57, 41 |
| `bd432aa9` | 200, 182, 191 | 83, 74, 78 | 34.8, 16.3, 17.2 | **122**, 46, 51 |

The first run of `bd432aa9` missed the end-to-end limit. Its virtual CPUs waited 19 s for the host, against at most 3 s in the other runs.

A comparison with `1b3f2ee6` was unusable, because the virtual CPUs waited 100 to 319 s for the host. In the one below they waited at most 3 s.

| Commit | Server µs per commit | Client µs per commit | Commit p99, ms | End-to-end p99, ms | `KeyOverloadedException`s |
|---|---|---|---|---|---|
| `54dd0cf3` | 177, 174, 176 | 69, 69, 68 | 14.3, 14.9, 14.7 | 38, 41, 39 | 1, 0, 0 |
| `e14420c3` | 193, 199, 186 | 84, 88, 82 | 17.9, 18.3, 19.5 | 53, 68, 58 | 72, 85, 26 |

All six runs held the limits. Every refused request, of about 480,000 in a run, accessed one of the four overloaded keys.

## The failure scenarios

Three alternating runs of `bench reservation` each, none with a violation or a failed request. The first two have `--server-cpus 0-15 --client-cpus 16-31 --warmup-seconds 12`,
and the third `--server-cpus 0-23 --client-cpus 24-31 --warmup-seconds 15`.

| Arguments | Figure | `54dd0cf3` | `9bc7041d` |
|---|---|---|---|
| `--rate 10000 --keys 2000000 --no-hints --seconds 10` | Aborts, % | 0.01, 0.00, 0.01 | 0.05, 0.00, 0.05 |
| | End-to-end p99, ms | 37, 15, 16 | **160**, 15, 70 |
| `--rate 5000 --keys 1000000 --fault client-death --seconds 15` | Longest undecided vote, ms | 621, 616, 612 | 621, 617, 615 |
| `--nodes 6 --shards 300 --loops 3 --rate 2000 --keys 800000 --keys-per-transaction 10 --fault pause-follower --seconds 15` | Commit p99, ms | 6.6, 8.0, 7.9 | 8.7, 7.3, 7.4 |

The run with 160 ms missed the end-to-end limit, and had 5 leader changes. Its cause was not traced.

## All fixes

The first command again, in three alternating runs without a violation or an unknown outcome.

| Commit | Server µs per commit | Client µs per commit | Commit p99, ms | End-to-end p99, ms | Refused or timed out, of 480,000 |
|---|---|---|---|---|---|
| `54dd0cf3` | 171, 157, 182 | 66, 61, 71 | 12.7, 12.5, 15.1 | 36, 35, 43 | 0, 0, 38 |
| `92a29c9b` | 190, 191, 190 | 82, 92, 86 | 21.2, **95.2**, 16.5 | 69, **360**, 50 | 87, 167, 72 |

One run missed both latency limits. Its virtual CPUs waited 5 s for the host, against at most 2.5 s in the others. Its cause was not traced.
