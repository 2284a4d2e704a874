# Reads for update exhausted the heap

**Found by** an independent tester, with 40 threads that each read 5,000 rows of 4,000 bytes for update.

**Symptom.** The leader exited with `OutOfMemoryError`, and then its successor.

**Cause.** An intent pins the state of its key until the vote, and the read had put the value into that state. Holds of undecided votes did
the same. Nothing counted the states or their keys either.

**Fix.** When a request unpins a state that stays pinned, the value moves to the row cache, which may drop it. The end of a term no longer
copies cached values into all pinned states. A loop's `IntentBudget` counts each key, range and shared intent; beyond it, claims of free
keys are ignored. That is safe, because intents are advisory.

**Tests.** `LeaderMemoryTest.keepsNoValueForIntent`, `servesReadsWithoutIntentsWhileTheBudgetIsExhausted` and
`returnsIntentBudgetAtTheEndOfTheTerm` failed before. The tester's script now commits 120 of 120 transactions.

**Cost.** Beyond 1/16 of the heap in intents, contended transactions abort more often.
