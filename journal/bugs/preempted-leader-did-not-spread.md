# A throttled leader kept all shards beside idle followers

**Found by** an independent tester, on real processes.

**Symptom.** Another program took a fifth of each node's core. After a load step, one node throttled with all shards for 4 to 7 s, while its followers were under 25% busy.

**Cause.** The fast rule needed a CPU time of 90% of the wall-clock time, which such a loop cannot reach. The slow one needed a utilization of 90% for a second, and throttling left the loop idle for longer than that allows.

**Fix.** The fast rule also accepts about 200 ms without idle time, and a loop has none while its own threshold refuses transactions. See [the signals](../admission-signals.md#spreading).

**Test.** `AdmissionSignalsTest.spreadsLeadersOfThrottlingLoopThatSharesItsCore`.

**Cost.** On a shared core, the backlog of a stall of 300 ms now usually spreads the leaders. The tester's load step still [fails a sixth of its requests](../admission-signals.md#open), instead of about a quarter.
