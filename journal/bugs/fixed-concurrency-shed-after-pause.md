# A fixed concurrency is shed after a node's pause

**Found by** an independent tester, on real processes.

**Symptom.** A session ran 30,000 blind writes at a time, with a timeout of 30 s. After the node had paused for 2.5 s, 9,000 or more were refused.

**Cause.** About 18,000 of them waited for a retry, and so had left the backlog. Their gradual return counted as its growth.

**Open.** A fix let the backlog grow only as far as its sum with the waiting retries did. It caused [a worse bug](overload-never-shed-after-outage.md), and was reverted.

**Test.** `AdmissionTest.refusesNothingOfFixedConcurrencyAfterAnOutage` is expected to fail.
