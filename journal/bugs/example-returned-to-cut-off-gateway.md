# One timeout moved the Node.js example back to a partitioned gateway

**Found** as a lead, and reproduced on real processes. One of two gateways had no link to the cluster. After each body that exceeded its timeout
on the healthy gateway, the next transaction timed out on the partitioned one (3 of 3).

**Cause.** Every `UNAVAILABLE` selected the next gateway, although a slow body or an unavailable shard causes it too. A late error of a former gateway also changed the selection.

**Fix.** After `UNAVAILABLE` or `OUTCOME_UNKNOWN`, the session returns to a gateway that has failed before only once that has read a random key.
Only an error of the present gateway changes the selection. A stream that breaks before the timeout still selects the next gateway without a probe.
The first version did so also after the timeout, which an independent tester showed with a body that blocked the event loop.
Its test is "does not return to a failed gateway if a stream breaks after the timeout".

**Tests.** `reservations.test.js`: "returns to a failed gateway only if it reaches the cluster" and "a late error of a former gateway does not change the gateway".
Both fail without the fix. In the rerun, only the slow bodies failed.

**Cost.** At most one pending read for each gateway. If it takes over 50 ms, or its key is on an unavailable shard, further calls go to the failing gateway.
The resolution of an unknown outcome starts up to 2 s later for each silent gateway.
