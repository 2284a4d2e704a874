# A prepare without a slot to wait aborts on a healthy cluster (open)

**Found by** the simulator: seed 98008879 on `5aa43f65`, one of 10,000. After the faults, five writes of all keys aborted with `SHARD_UNAVAILABLE`, although every shard served. The run ends there, so its history was not checked.

**Cause,** from the trace and the code. One loop led four of the five shards, and probed all participants for each write, as it does when its votes exceed their budget. A prepare waits for those replies only if its connection has a slot for a blocked request.
That seed has two, so the third prepare was rejected after 4 ms, and the replies came after 12 to 20 ms. They count for 500 ms, and the next write came just later.

With the default limits, that needs an exhausted budget and a connection whose quarter for blocked requests is full. By reading, an earlier retry would find the replies.

**Not tried:** a prepare without a slot could be refused as an overload, which the session repeats.

**Test:** `SimulationTest.passesSeedWithoutASlotToWaitForProbes` is expected to fail. A change that shifts the random draws hides it.
