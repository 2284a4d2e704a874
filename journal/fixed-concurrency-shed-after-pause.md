# A fixed concurrency was shed after a node's pause

**Found by** an independent tester, on real processes.

**Symptom.** A session ran 30,000 blind writes at a time, with a timeout of 30 s. After the node had paused for 2.5 s, 9,000 or more were refused.

**Cause.** About 18,000 of them waited for a retry, and so had left the backlog. Their gradual return counted as its growth.

**Fix.** The backlog grows only as far as its sum with the waiting retries does. Retries alone are no growth, so an outage of one shard sheds nothing.

**Test.** `SessionLoadTest.countsNoReturnOfARetryAsGrowth`.

**Cost.** An overload just after an outage is shed only once it has replaced the retries that have ended.
