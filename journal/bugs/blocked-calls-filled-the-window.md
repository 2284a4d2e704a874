# Calls that waited for a key filled the session's window

**Found by** a developer, who traced why [requests beside hot keys](../time-budget.md#what-breaks-first) were slow. An independent tester had found the case of nested reads.

**Symptom.** On a machine that lacked CPU time, 33 blocking sessions ran 2,500 requests/s at a skew of 0.99. Their windows allowed 22 calls each, and 30 were running, nearly all in the queues of hot keys.
Of the requests that avoided those keys, 75% were refused, while the client process used half a core.

**Cause.** The `CallWindow`, the `SheddingRule` and the `LoadMeter` counted a call until its result. A wait of seconds for a key, a silent shard or a retry token looked like a load on the session.
Such a wait also had a pending request, which kept the `StallDetector` from seeing bodies that waited for their own nested reads.

**Fix.** `BlockedCalls` takes a call out of all three counts: at once if it queues for a contended key or a retry token, and otherwise once its reads take 100 ms and five times the mean latency.
A call from the body of a blocking transaction neither waits for the window nor is shed, since that body already has its share.

**Test.** `SaturatedWindowTest`. All five cases fail without the fix.

**Cost.** A thread-local entry per blocking transaction. In a stall of the whole cluster, a closed window starts its count of reads every 100 ms, until their admission holds them.
Asynchronous bodies with nested reads still depend on the `StallDetector`.

**Wrong guess.** I expected this to be the whole cause of the p99 of 6 s. With enough CPU time, no call waits in its session: see [the keys' own limit](../hot-keys.md#the-p99-of-6-s-beside-overloaded-keys).
