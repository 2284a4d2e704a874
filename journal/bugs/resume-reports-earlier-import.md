# `--resume` reported an earlier import of the same file

**Found by** an independent tester, who changed an imported row, and killed a second `import --overwrite` of the file during its verification. `--resume` then printed
`COMPLETE` and exited with 0, but the row kept its changed value.

**Cause.** A run is recorded only after its verification. Until then, `--resume` finds the completion of the earlier run.

**Fix.** An earlier record would not do: a command can die before it connects. So `--resume` checks the result instead. If it finds a completion, it compares the file with
the cluster, and exits with 3 if a key is absent or, without `--skip-existing`, has another value. It still writes no row.

**The other commands.** A second `restore` can start only in a cluster that was emptied, and `--resume` reported the first one there. Two cheaper checks failed.
One tested for an empty cluster, which a tester defeated with one unrelated row. The next required any key of the backup, and printed `COMPLETE row_count=20` while
no row had the backup's value. Neither tested what `COMPLETE` claims, so a restore now shares the comparison of an import, `RowComparison`. It skips reserved namespaces, whose rows expire
(`RestoreTest.reportsNoEarlierRestoreIfOneRowDiffersFromTheBackup`). `backup` and `export` refuse a complete destination that has no checkpoint, also with `--resume`.

**Tests.** `ImportTest.reportsCompleteImportOnlyWhileRowsMatchTheFile`, `RestoreTest.reportsNoEarlierRestoreAfterAllItsRowsWereDeleted`.
`ImportTest.resumesNeitherCompleteImportNorChangedFile` expected success with a deleted row, and now expects the refusal.

**Cost.** After a completion, `import --resume` reads all keys of the file, within the rate limits. It also exits with 3 if there was no second run, and an application
has changed an imported row: the cluster's state is the same.
