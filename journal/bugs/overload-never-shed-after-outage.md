# After an outage, a session never shed its overload again

**Found by** an independent tester, on real processes.

**Symptom.** A session started 12,000 blind writes per second on a node with a peak of about 9,500. After a pause of the node for 11 s, commits took 6 s until the load ended.

**Cause.** The fix for [a shed fixed concurrency](fixed-concurrency-shed-after-pause.md) added the waiting retries to the peak that the backlog had to exceed.
They stayed in that peak after they had expired.

**Fix.** That change is reverted, so its bug is open again. The tester's case then passed, in one run. No scripted test shows this bug.

**Attempt.** Lowering the peak by one for each retry that expires and each attempt that admission refuses gave a median of 28 ms instead of 5,802 ms, in one run each.
It stayed out: its scripted test also passed without either half of it, and no tester had checked it.
