# An import exhausted its heap if the cluster's values were large

**Found by** an independent tester: a file of 132 KB with the keys of 600 existing values of 4 MiB ended in `OutOfMemoryError`, also after `--resume`.

**Cause.** Only the file's bytes bounded a batch, but its transaction read the existing values of all its keys.

**Fix.** `ReadMeter` fails a read above 8 MiB, and `ImportBatchRunner` then continues with a quarter of the lines. Positions are line numbers, so any split can be resumed.

**Test.** `ImportTest.boundsTheExistingValuesThatOneTransactionReads`.
