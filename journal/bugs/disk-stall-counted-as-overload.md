# A disk stall counted as an overload

**Found by** an independent tester, on real processes.

**Symptom.** With one node stopped, two stalls of 2 s of the other follower's disk refused 3,400 to 4,100 requests at 3,200/s, long before their timeouts. The refusals continued after each stall.

**Cause.** Reads wait for the log, so 4,096 were soon running, which allowed a threshold. The time without an answered prepare then raised it throughout the stall, and it took seconds to fall.
The sessions saw a growing backlog behind a threshold, and shed it.

**Fix.** A full loop that answers hardly anything reports the threshold `STALL`, refuses new transactions, and leaves its controller unchanged. That threshold ends with the first sample that has replies.
Sessions do not shed the calls that wait for it, and a successor does not inherit it. Two runs refused nothing. See [the signals](../admission-signals.md#a-stall).

**Tests.** `AdmissionSignalsTest.doesNotThrottleForStallOfAllDisks`, `AdmissionTest.shedsNothingWhileTheLeaderReportsAStall`, `EndpointLoadTest.inheritsNoThresholdOfStalledPredecessor`.

**Cost.** Those calls fail only after 3/4 of their timeouts. Sessions of 0.3.0 take the threshold for an overload, and still shed. A threshold that exists before a stall still rises during it while the loop is not full.
