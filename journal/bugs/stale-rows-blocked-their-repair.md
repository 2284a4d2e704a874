# A repair waited for the space of its own stale rows

**Found by** an independent tester, on real processes. While a node with the documented disk size was stopped, 900 MiB moved from one namespace to another that sorts first. Its repair paused for ever.

**Cause.** The repair deletes a stale row only when it reaches it, so it needed space for both namespaces.

**Fix.** After 5 s without space, a repair deletes all rows that it has yet to reach, once per snapshot and process. They are then missing rows like any others, so it needs only the size of the source's. The log, the outcomes and
the votes stay, so the replica keeps its part in [the safety argument](../repair-in-place.md#safety). The tester's case then ended 9 s after the pause.

| Rejected option | Reason |
|---|---|
| A pass that only deletes | It needs a new query, or transfers all missing rows twice. Its tombstones return space only through compactions |
| Delete the replica, like a copy that does not fit | Its next snapshot could replace unsecured entries of its log |

By reading, a refused install also kept its reservation of disk space. Only the steps after an install reserve now. That has no test.

**Cost.** After such a shortage, whatever its cause, the rest of the shard is transferred whole.

**Tests.** `SlowRepairTest.discardsTheUnrepairedRowsOfAReplicaThatLacksSpace`, `ReplicaRepairTest.receivesTheRowsThatItHasDiscarded`, and `StateStoreModelTest`, which discards before a quarter of its steps.
