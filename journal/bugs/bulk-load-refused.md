# A bulk load with a fixed concurrency collapsed

**Found by** a tester of stress and limits, on real processes.

**Symptom.** 256 threads of one session each wrote 10,000 small keys per transaction. On 4 shared cores, 36 committed in 25 s, 71 outcomes were unknown,
115 other calls failed, and the first refusal came after a wait of 313 ms.

**Causes.**

- The window for large prepares counted only bytes. It admitted about 25 of these transactions at once, whose commits then outlasted their timeouts.
  A prepare of 700 small keys counted as small.
- The threads took seconds to build their first transactions. The session took that for a growing backlog, and shed it.
- A retry after a long wait got a new wait, and so started its commit just before the timeout.

**Fix.** Each key counts as 256 more bytes. Large commits are shed only above 256 MiB per session. A retry gets no reservation after the refusal time
of an attempt that had to wait.

**Result.** One run on the same cores: 150 commits in 27 s, no unknown outcome, and no other failure than refusals, the first after a wait of 7.2 s.
Those refusals remain. These cores commit 9 to 13 such transactions per second, so 256 writers wait 20 s on average, and no call outlasts its timeout of 10 s.
On 32 idle cores, the same 256 writers committed all 768 transactions in 8 s, without a refusal.

**Tests.** `AdmissionTest`: `reservesCommitOfManySmallKeys`, `refusesNothingWhileTheWritersOfABulkLoadStartGradually`,
`refusesRetryOfLargeCommitThatWaitedForMostOfItsTimeout`. `RequestDispatcherTest.queuesPrepareOfManySmallKeysLikeALargeOne`. Each fails without the fix.

**Cost.** A commit of about 900 keys or more takes one more round trip. An open-loop flood of large commits can hold 256 MiB of values in its session.
