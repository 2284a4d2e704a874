# Random seeds reached neither the eviction of deleted ranges nor a session's shedding

**Found by** a review by a model, and measured with a build that counts both paths.

| Configuration | Seeds | Evict deleted ranges | Defer an attempt | Shed | Fail |
|---|---|---|---|---|---|
| At least 1 MiB for ranges, as before | 1 to 500 | 0 | 53 | 0 | 0 |
| 64 B to 64 KiB in every seed | 1 to 500 | 469 | 57 | 0 | 0 |
| 64 B to 64 KiB in a quarter of the seeds, as now | 1 to 200 | 47 | 23 | 0 | 0 |

**Eviction.** 40 keys never fill 1 MiB. The limit is now a component of `StateStoreSettings`, with the same values in production.

**Shedding.** A session sheds after its backlog has grown in five periods. With a fixed concurrency of 1 to 3, no deferral followed two periods of growth
in a row, so smaller thresholds would not suffice. `OverloadScenario` adds a fixed arrival rate to one session with a slow CPU, at the production thresholds,
in seed 129 and every 11th after it.

The first 300 of these seeds passed. A build that counts the path showed shedding in 170. The counter `client.shed_transactions`, which `SimulationTest`
requires, was positive in 168 of those and in no other. The trace hashes of seeds 1 to 120 and of the 35 pinned seeds did not change.

These calls start on the session's loop, so the shedding of the start queue stays unreached by seeds. So does that of large commits, which needs 256 MiB.
