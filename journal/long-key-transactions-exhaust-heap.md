# Transactions with 16 MB of keys exhaust the heap (open)

**Found by** an independent tester, with eight threads that each write 4,000 keys of 4,096 bytes per transaction, at 1,024 MiB.

**Symptom.** One or two of three nodes exit with `OutOfMemoryError` within 30 s, and recover after a restart.

**Cause.** Each stage admits one oversized item, and `ValueStaging` fragments only values. Two heap dumps of 512 MiB, in MiB:

| Holder | First | Second |
|---|---|---|
| Row cache | 119 | 119 |
| Keys of undecided or unapplied votes | 64 | 47 |
| Write buffers and their pool | 39 | 34 |
| Arriving frames | 46 | 41 |
| Raft entries and stored votes | 61 | 62 |
| Frames to peers | 30 | 47 |
| The log's batch | 31 | |
| Waiting requests, and arrays on stacks | 31 | 62 |

**Tried.** Releasing written keys at once ([idle-shards-retained-rows.md](idle-shards-retained-rows.md)) let the nodes survive in one run of
six. No single holder is the cause. Logging keys in fragments would remove the large entries, peer frames and log batches; it changes the
format of votes, and was not built.

**Test.** `ValueStagingTest.logsLongKeysInFragments` is an expected failure.
