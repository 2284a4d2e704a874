# Transactions with 16 MB of keys exhausted the heap

**Found by** an independent tester, with eight threads that each write 4,000 keys of 4,096 bytes per transaction, at 1,024 MiB.

**Symptom.** One or two of three nodes exit with `OutOfMemoryError` within 30 s, and recover after a restart.

**Cause.** Each stage admits one oversized item, and `ValueStaging` fragmented only values. Two heap dumps of 512 MiB, in MiB:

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
six. No single holder is the cause.

**Fix.** The keys of a large prepare are logged in its fragments too, and its vote names them by index. That removes the large entries, peer frames
and log batches. The nodes then survived three runs of three, on 4 busy cores. There, 8 to 15 of about 35 commits outlasted their timeout of 10 s.

**Test.** `ValueStagingTest.logsLongKeysInFragments`.

**Cost.** A new log command. Each 256 KiB of such keys takes a replication round. The bounds of scanned pages stay in the vote.
