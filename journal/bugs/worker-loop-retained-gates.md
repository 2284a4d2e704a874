# A worker loop in a stage's function exhausted the heap

**Found by** an independent tester, in the fix that covered the functions of all stages.

**Symptom.** A loop of transactions in `thenRunAsync` ended with `OutOfMemoryError`. It retained 120 bytes for each transaction, and about 1 KB and the
values for each that failed or was rolled back.

**Cause.** A function's scope was summarized only when the function returned. The gates of failed blocking calls, of blocking idempotent calls, and of begun
transactions without a commit never counted as ended.

**Fix.** A running function compacts its scope whenever that has doubled, and keeps two gates of each final state. The gate of a begun transaction references it
weakly, so that a dropped one is final. Keeping pending functions would have made an asynchronous loop retain a chain of all its iterations, so every 16th
function of a chain compacts some of its ancestors.

**Test.** `StageRetentionTest`. Against a cluster, 200,000 calls of each kind retained 23 to 220 MB before the fix, and less than 1 MB after it.

**Cost.** A weak reference for each `beginTransaction`.
