# Avoidable prepares let an outage hold the keys of healthy shards

An independent tester found two ways.

| How it showed | Cause | Fix |
|---|---|---|
| After 20 idle seconds, a session committed with a shard that it had known to be unavailable. The healthy key stayed held | The availability probe ends after 15 s without use, and its knowledge ended with it | The route remembers the outage. The next commit of several shards first reads from that shard, and aborts if that takes 1 s |
| After `getId` before the first access, commits on healthy shards ended unknown, and held their keys | Such an id gets a random home shard, which takes part in the commit | The draw avoids known outages. A home shard without accesses is probed likewise, unless it has answered in the last second |

**Cost.** One more round trip for those commits.

**Open.** An early id can still select a shard whose outage the session has not seen. That commit now aborts without holding a key, and `runTransaction` retries with another id.
In the tester's script, 7 of 20 explicit transactions abort. Avoiding that needs a request before `getId` returns, which the event loop cannot wait for.

**Tests.** `OutageIsolationTest`; `commitsEveryTransactionWithAnEarlyIdOnAnAvailableShard` is expected to fail.
