# Short timeouts lower the goodput of a saturated session

**Found by** the author of the [start queue](saturated-session-ignored-timeouts.md), on real processes.

**Symptom.** A session on 2 cores got 480,000 updates in 6 s, for a node on 1 core with a peak of 16,000 per second. Each value is one run.

| Timeout | Commits | Refused after their reads | Expired in the start queue |
|---|---|---|---|
| 1 s | 60,709 | 438 | 58,843 |
| 100 ms | 28,744; 30,068 | 72,413; 78,428 | 246,304; 249,294 |
| 100 ms, with a start queue that is patched to shed at 1,024 calls at once | 20,138 | 54,087 | 65,480 |

**Cause.** Admission ignores how much of the timeout is left for a commit. After its reads, a transaction with less than three request latencies left is refused,
so 72% of those with finished reads wasted them. The start queue also rarely sheds, but the patch shows that shedding alone does not help.

**Open.** No other fix was tried.

**Test.** `ShortTimeoutOverloadTest.commitsAdmittedTransactionsWithATimeoutOf100Millis` is expected to fail: 7,308 transactions are refused after their reads, and 10,988 commit.
The simulator charges no CPU for a refusal, and loses only about a fifth of the goodput. So the test shows the wasted reads, and not the whole loss.
