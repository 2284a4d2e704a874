# An import exhausted its heap if the cluster's values were large

**Found by** an independent tester: a file of 132 KB with the keys of 600 existing values of 4 MiB ended in `OutOfMemoryError`, also after `--resume`.

**Cause.** Only the file's bytes bounded a batch, but its transaction read the existing values of all its keys.

**Fix.** `ReadMeter` fails a read above 8 MiB, and `ImportBatchRunner` then continues with a quarter of the lines. Positions are line numbers, so any split can be resumed.

**Test.** `ImportTest.boundsTheExistingValuesThatOneTransactionReads`.

**Later, that import did not end within 400 s.** It was not stuck: its 2,400 MiB of existing values counted against the rate of writes, 5 MiB/s on one node. A sixth of them took 108 s.
They now count against the rate of reads, which is twice that, and took 66 s; each figure is one run on a busy machine (`ImportTest.chargesExistingValuesToTheRateOfReads`). Half of them took 137 s on four cores, so all would take about 275 s; at a load average of 70 on 8 cores, the whole import still exceeded 400 s. `--unthrottled` removes the wait. No request shows that a key exists without its value.
