# Ids from a wrong or suspended clock had no outcome

**Found by** independent testers, in three forms.

| Case | Effect | Cause |
|---|---|---|
| A client one hour ahead reached only a node without peers | The query of its unknown commit was refused for the hour | The id had the client's time, and shards refused queries of future ids |
| A client resumed after 27 hours | Its first blind write was unknown, and the outcome had expired | Its estimate of the cluster time had no age limit |
| A session connected to a drained node that was 60 s ahead | Its first blind write aborted | A loop without peers reported its wall clock as the cluster time |

**Fix.** A shard answers the query of a future id with a logged rejection, as it did for resolvers. A loop without a recent sample marks its time as unverified.
A session without a cluster time from the last 10 s, by either of its clocks, asks a node before it commits. If none has one, the id takes the latest of the known clocks.
An attempt whose id is over a minute old aborts before it sends anything.

**Tests.** `ClockErrorTest.answersOutcomeOfClientWithWrongClockThatReachedNoMajority`, `commitsFirstBlindWriteAfterSuspension` and `commitsInSessionsThatConnectToDrainedNodeWithWrongClock`.

**Cost.** The first blind write after 10 s without a reply takes one more round trip.
