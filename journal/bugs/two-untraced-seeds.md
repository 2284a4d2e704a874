# Two seeds fail, and are not traced

**Found by** the simulator: 2 of the 2,500 seeds from 94,000,000 on `4f040080`, in both of two runs. Each run ends at its failure, so its history was not checked.

| Seed | Failure |
|---|---|
| 94001841 | A session prepares an idempotent request with a digest of format 7, and the shard refuses it, because its map has format 6 |
| 94002325 | With two draining nodes, a move does not end. The map's epoch shows that the metadata shard has been confirmed |

**Cause:** unknown. It is also unknown whether earlier builds have these bugs, because their seeds draw other faults.

**Test:** `SimulationTest.passesSeedWithFormatRefusal` and `passesSeedWithEndlessDrain` are expected to fail. A change that shifts the random draws hides both bugs, so trace them on that commit.
