# Holdover preferred a bound from before a step

**Found by** reading the code of [holdover](../holdover.md). It was shown in a unit test, and on no running cluster.

**Cause.** Of two upper bounds without a lease, a node kept the lower one. After a step, that is the wrong one. So a node could keep it despite a later sample, or replace its correct bound with that of
a peer that had missed the step. The ids of epochs were random, and did not tell which came later.

**Fix.** The high bits of an epoch's id are its first cluster time. A node in holdover takes a usable bound of a later epoch, and none of an earlier one. No encoding changes; the ids of 0.3.0 stay unordered.

**Test.** `ClusterClockTest.adoptsAnUpperBoundWithoutALeaseIfItIsOfALaterEpochOrLower` fails in 2 of 8 cases without the fix. Its predecessor expected that a higher bound of a later epoch is ignored, which is this bug;
it now expects that only within one epoch.

**Cost.** A node can take a wider bound after a failover without a step.

**Wrong guess.** Keeping the higher bound of two epochs needs no order. But two nodes would then raise each other's bound by a round trip in each exchange.
