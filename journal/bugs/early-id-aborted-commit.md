# An id from before the first read aborted its commit

**Found by** an independent tester (the outage) and a reviewer (the clock).

| Case | Cause |
|---|---|
| `getId` before the first access, during an outage that the session had not seen | The random home shard was the unavailable one |
| `getId` before the first read, after the client's wall clock had stepped forward by over an hour | The session took the step for a suspension, and created a future id |

**Fix.** Off the event loop, `getId` first gets an answer from the home shard, and draws another one if that is silent. With a first key, it renews an old estimate of the cluster time.

**Tests.** `OutageIsolationTest.commitsEveryTransactionWhoseEarlyIdIsRequestedOffTheLoop` and `createsIdWithTheClusterTimeAfterAStepOfTheWallClock`. Both fail without the fix.

**Open.** On the event loop, `getId` must return without a request, so both aborts remain there, and `runTransaction` retries them.
`commitsEveryTransactionWithAnEarlyIdOnAnAvailableShard` is expected to fail. The draw prefers a shard that has replied within the last second, which leaves only idle sessions.
That test has no reply at all, so only an id that names no shard could pass it, and each outcome query would then have to ask all shards.
Only the home shard keeps an outcome, so that would change the protocol and the stored data.
An id with two candidate homes in different groups was considered later, and not built: a commit could use either, so an outcome query would need both, and fail in twice as many outages.
The nodes' [reports of outages](../outage-reports.md) do not help, because such a session has received nothing.

**Cost.** Such a call takes the round that the commit took before, and 1 s for each silent shard that it draws.
