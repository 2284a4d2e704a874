# Blocking calls on many virtual threads return after their timeout

**Found by** the author of the [polling lock](loop-waited-behind-virtual-threads.md), on real processes.

**Symptom.** An application started 50,000 virtual threads per second, each with a blocking transaction whose timeout was 1 s. It shared 3 cores with the node.
The slowest call took 7.7 and 9.4 s in two runs. A third run exhausted its heap of 1 GiB.

**Causes.** One lies outside the client: a thread that is woken waits for a carrier. In the same runs, 5% of the threads made no call, and only waited
for a timer of 1 s. It fired within 1.6 and 1.9 s, but they took up to 4.4 and 5.9 s.

The client multiplies that delay, because a call parks repeatedly. After a read has failed, `runTransaction` passes the failure to the loop and parks again:
the call of 9.4 s had left its body after 6.8 s. The call of 7.7 s entered its body only after 4.5 s, probably after parking in a `PollingLock`.

**Open.** No fix was tried. None can remove the last wait for a carrier, so the application must limit its threads.

**Test.** `BlockingTimeoutTest.failsRunTransactionWithoutAWaitAfterItsTimeout` is expected to fail. It shows the wait after the timeout. No test shows the delay of the JDK's scheduler.
