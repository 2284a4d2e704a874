# Random seeds reached neither the eviction of deleted ranges nor a session's shedding

**Found by** a review by a model, and measured with a build that counts both paths.

| Configuration | Seeds | Evict deleted ranges | Defer an attempt | Shed | Fail |
|---|---|---|---|---|---|
| At least 1 MiB for ranges, as before | 1 to 500 | 0 | 53 | 0 | 0 |
| 64 B to 64 KiB in every seed | 1 to 500 | 469 | 57 | 0 | 0 |
| 64 B to 64 KiB in a quarter of the seeds, as now | 1 to 200 | 47 | 23 | 0 | 0 |

**Eviction.** 40 keys never fill 1 MiB. The limit is now a component of `StateStoreSettings`, with the same values in production.

**Shedding stays unreached.** A session sheds after its backlog has grown in five periods. A seed's session has a fixed concurrency of 1 to 3, and
no deferral followed two periods of growth in a row. So seeds would need a workload with a fixed arrival rate, not only smaller thresholds.
Only scripted tests cover shedding.
