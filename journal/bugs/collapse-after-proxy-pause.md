# The work of waiting kept a client machine from recovering

**Found by** an independent tester, who paused the proxy of 93 blocking sessions on virtual threads. A client machine of the full-size run, which had lost half of its cores, showed the same symptoms.
**Partly fixed:** see "Open".

**Symptom.** After a pause of 7 s, the goodput stayed near zero for 9 to 13 s, and calls returned after twice their timeout (the tester's figures).

**Cause.** Each session did work for each of 300 shards. Its threads are scheduled like the two carriers, so 93 of them left those 0.14 cores, and no caller could return.

| Work | Share of the sessions' threads | Now |
|---|---|---|
| Sweeps of all silent routes, every 5 ms | 25%, with the probes | They are 0.25 ms apart for each unavailable route, and at most 100 ms |
| A new probe per shard and second, whose key took 300 hashes | 9% | Its timeout is 50 ms for each unavailable route. One search finds the keys of all shards |
| One timer per shard's admission queue | 17% | All queues of one cause share a timer. A turn ends after 8 that stay blocked |
| The search for a polling caller passed all waiting virtual threads | 14% | Two lists, from which it removes finished callers |
| Each redirect visited all routes | 6% | It stops at the first route with another leader |
| Repetitions for all shards waited in the proxy, and then reached the nodes | Not measured | A silent endpoint gets those of one shard per 100 ms |

A blocking call whose thread leaves the start queue after its deadline is now refused at once. It would have waited for a carrier again after its first read.

In simulated time, a session with 2,000 reads of 256 silent shards ran 6,519 timers and sent 2,211 requests a second. It now runs 46 and sends 30.

**Runs.** 3 nodes with one loop each and 300 shards, and 4 cores for the sessions and the proxy, on a machine whose other cores were overloaded. Each row is one run, and they did not alternate.
The first three had a profiler. The rate of 7,000/s is near the capacity there: before the pause, the median was 60 to 90 ms, and 560 ms in the third run. The single changes were not timed.

| Two pauses of 7 s at 7,000/s | Seconds below half of the rate, of 18 | Longest call, s |
|---|---|---|
| `59f784d2` | 18 and 14 | 46.2 |
| One timer only for the queues of silent shards | 16 and 10 | 26.3 |
| Also for those of throttled shards | 16 and 1 | 24.7 |
| `cc2e8778`, which lacks only the change of redirects | 6 and 3 | 15.3 |

| One core instead of four for 10 s, at 5,000/s | Seconds until the median is below 60 ms | Longest call, s |
|---|---|---|
| `59f784d2` | 7 | 12.3 |
| `cc2e8778` | 3 | 10.3 |

**Wrong guesses.** I expected the silent shards to be the whole cause. With their work removed, the carriers were free during the pause, but the collapse remained: the backlog makes the proxy and all
leaders set thresholds, whose queues then took 53% of the sessions' threads. A first limit of one repetition per 100 ms also held back the backlog of a single shard, which `ShardRouterTest` refused.

**Open.** The aim was to keep the limits again within 2 s. After the first pause, the compiler takes 0.8 of the 4 cores, probably for paths that had never run, and a new virtual thread still waits up to 5.4 s for a carrier.
No client can [remove that wait](virtual-threads-return-late.md). The sessions serve their backlog oldest first, so at this rate the median was still 4 s at the end of the run.
A read that waits only for the session's window still times out with "no leader answers". The heap holds the stack of each waiting virtual thread, which only the application can bound.

**Tests.** `LargeOutageTest`, `ProbeKeysTest` and `BlockingAcceptanceTest.refusesAQueuedCallWhoseThreadResumesAfterItsDeadline`. No test counts the steps of the two searches, or shows the open part.

**Cost.** With over 20 unavailable shards, a timeout can be up to 100 ms late. With 300 blocked queues, each gets its turn every 1.5 s, instead of every 40 ms.
A request that a silent node has dropped can wait three times as long for its repetition, if another shard of that node repeats its own.
