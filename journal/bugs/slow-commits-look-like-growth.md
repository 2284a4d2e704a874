# Slow commits made a fixed concurrency look like a growing backlog

**Found by** a review of the fault tests, in the simulator.

**Symptom.** In 3 of 16 seeds, a closed loop was refused within 5 s, although its timeout was 10 s.

**Cause.** `SessionLoad` stopped counting an attempt after 500 ms, even during its commit. The successors of such attempts then counted as growth.

**Fix.** An attempt counts until its commit has ended.

**Test.** `SessionLoadTest`.
