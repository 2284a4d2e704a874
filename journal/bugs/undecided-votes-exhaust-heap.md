# Undecided votes put healthy nodes into a crash loop

**Found by** an independent tester. One group of six nodes of 1,024 MiB lost its majority, while new sessions wrote values of 33 KB. After 30 s,
all nodes of the other group exited with `OutOfMemoryError`, and again after each restart.

**Cause.** A session prepares for about 1 s before it knows that a shard is unavailable. The healthy participants kept each of these votes,
with its values, without a bound. A vote cannot be dropped.

**Fix.** `ParticipantMonitor` counts the undecided bytes of the leaders of a loop. Above the budget it probes the participants of each new prepare, and
the leader rejects a prepare with `SHARD_UNAVAILABLE` if one of them has been silent for 250 ms. Other prepares are not affected.

**Rejected.** A limit on all undecided bytes would let the votes that wait stop the transactions on healthy shards.

**Tests.** `UnavailableParticipantTest.refusesOnlyVotesThatWouldWaitBeyondTheBudget` and `acceptsVotesBeyondTheBudgetWhileTheParticipantAnswers`.

**Cost.** Above the budget, a loop sends up to 4 probes per second to each participant. The prepares of up to 500 ms can exceed the budget.
