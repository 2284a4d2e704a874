# An import refused a file whose values equal the cluster's

**Found by** an independent tester: the second import of a file failed with "has another value in the cluster", if two lines of one key were in different batches.

**Cause.** "The last line wins" applied only within a batch, in the comparison and in the writing pass.

**Fix.** After a conflict, `ImportBatchRunner` removes the superseded lines from the batch, and repeats it. `SupersededLines` finds them
with one pass over the file per window of 524,288 lines. A set of all keys, or of all open conflicts, would grow with the file.

**Tests.** `ImportTest.comparesOnlyTheLastLineOfAKey` and `SupersededLinesTest`.

**Cost.** A refusal takes one more pass over the file. An import without a conflict takes none.
