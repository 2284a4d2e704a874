# The queues of hot keys throttled all other keys

**Found by** an independent tester, on real processes.

**Symptom.** With 220 callers queued on each of 48 keys, the node throttled all keys although its loop and its log had headroom. The tester saw 10 to 15% of the other requests fail.

**Cause.** A read in the queue of an intent counted as running, toward both the threshold and the bound of 8,192 reads.

**Fix.** It counts only toward the bound in bytes, because it uses only memory. In one run each, the throttled samples fell from 1,239 to 0, and the other requests' p99 in the worst second from 1,023 to 52 ms. Neither run failed a request.

**Tests.** `AdmissionSignalsTest.doesNotThrottleForTheQueuesOfHotKeys`, in which 43 to 66% of the other transactions had committed in time before; `RequestDispatcherTest.countsReadAgainAfterItsWaitForAnIntent`.

**Cost.** A loop can hold about 60,000 such reads in its 64 MiB, which then refuses other requests too.
