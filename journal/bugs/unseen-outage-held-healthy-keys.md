# An outage that a session had not seen held the keys of healthy shards

**Found by** an independent tester, in three ways. In each, 3.3% of the requests wrote a shard without a majority, and did not read it.

| How it showed | Cause | Fix |
|---|---|---|
| A third of the other requests failed | Each session prepared one commit per dead shard, however old the outage was | [Nodes report outages](../outage-reports.md), and leaders reject such prepares |
| With timeouts of 200 ms, 70% failed | Each timeout ended the route's silence before its probe started | An expired prepare starts the probe |
| Retries overloaded the healthy shards | A refused call ran its body about 40 times | It waits for the shard in the session's queue, without a request |

**Tests.** `GroupOutageTest`, `LeaderlessShardTest`, `UnavailableParticipantTest.rejectsUnconfirmedPreparesUntilASuspectedParticipantReplies`, and in `OutageIsolationTest` the cases `detectsAnOutageFromACommitWithAShortTimeout` and `runsARefusedBodyAgainOnlyAfterTheOutage`.

Three tests relied on the bug to hold a key. `ShardHarness` and `GatewayIsolationTest` now send confirmed prepares, and `DiagnosticsCommandTest` commits once before its pause. Their assertions are unchanged.

**Cost.** Format 7 has a second type of prepare request, and a list in the gossip frame. During an outage, each node opens about four connections every 5 s.
For 15 s after a rejection, a session's commits with an unconfirmed shard take one more round.
