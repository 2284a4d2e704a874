# Three seeds cross the bounds of the cluster time (open)

**Found by** the simulator: 3 of the 10,000 seeds from 95,000,000 on `fe8b5736`. The others passed. In each, one node's upper bound of the cluster time is below another's lower bound, so real-time order could break by that much.
Each run ends at that check, so its history was not checked.

| Seed | Gap | Seen in the trace |
|---|---|---|
| 95007795 | 16.9 s | It begins with the start of a node, beside a leased reference. The metadata shard had been confirmed |
| 95008565 | 246 ms | Two epochs have leases at once, after power losses and confirmations |
| 95004048 | 31 µs | A reference's loop resumes after a pause of 0.85 s, with a lease of its earlier epoch. The wall clocks lead by 113 s |

**Cause:** not traced. The third may be the [deposed reference that still steers](../holdover.md). All three fail equally without the choice of bounds in `631fbd2c`; it is unknown whether earlier builds have them.

**Test:** `SimulationTest.passesSeedWithTimeAheadAfterAStart`, `passesSeedWithTwoLeasedEpochs` and `passesSeedWithAResumedReference` are expected to fail. A change that shifts the random draws hides them, so trace them on that commit.
