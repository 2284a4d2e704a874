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
