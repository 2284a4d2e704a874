# `--resume` failed on, or because of, another machine of a restore

**Found by** an independent tester.

- A restore that was resumed on one machine lost to machine 1, which still ran and was two batches ahead. The cluster stayed locked. Both write the same blocks, so a restore now skips any block that its position has passed.
- After the completion, `--resume` on machine 1 waited for a start that never came. It now compares the rows, like machine 0.

**Tests.** `RestoreTest.completesAlthoughAMachineOfAnotherCountHasWrittenAllBlocksOfAFile` and `reportsAnEarlierCompletionOnEachMachineAfterAComparison`.

**Cost.** After a completion, each resumed machine reads the whole backup.
