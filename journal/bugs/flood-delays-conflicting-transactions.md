# A flood of large values delays conflicting small transactions

**Found by** a seed search of `LargeValueFloodTest`: on about 1 seed in 500, a small transaction took 80 ms or more. Each change of timing moved that seed, and the search then ran for over 10 minutes.

**Cause.** Five runs with 78 to 81 ms were traced, including seed 165 of `ca27f734`. In each, the slowest transaction shared a key with a concurrent one, and needed two attempts.
All others took at most 43 ms, and no leader changed. The flood slows each attempt, because the replication links also carry fragments of 10 ms.

**Open.** The transactions take turns, and each round waits for a fragment, so the keys saturate. Smaller fragments were tried, on seeds 1 to 6:

| Fragment, KiB | Slowest small transaction, ms | Large commits |
|---|---|---|
| No flood | 31 to 72 | |
| 256, the default | 87 to 402 | 56 to 69 |
| 64 | 43 to 196 | 56 to 59 |
| 32 | 34 to 70 | 28 to 31 |

One fragment is in flight per round trip, so a fixed size of 32 KiB would divide the rate of large values by eight on fast links. The fix is a size that follows the link's bandwidth. It was not built, because
a fragment's latency on real nodes follows syncs and stalls more than its size. Votes and fragments share one ordered log, and the docs promise only that small votes commit between fragments, not a latency.

**Test.** `keepsConflictingSmallTransactionsFast` replaces the search, with the same links, flood and limit of 80 ms, and is expected to fail. It starts 80 transactions on 8 keys in 1 s.
On seeds 1 to 20, the slowest one takes 115 to 580 ms during the flood, and 33 to 76 ms without it.
