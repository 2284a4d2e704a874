# Timeouts were up to 100 ms late during an outage

**Found by** a review of the manual, which stated this as the cost of [another fix](outage-filled-request-table.md). It was reproduced only in scripted tests.

**Cause.** A backlog of over 256 requests of a silent shard is scanned every 100 ms, and only a scan expired requests.

**Fix.** The requests whose deadline precedes the next scan are in a sorted set, and expire in the next sweep, within 5 ms, like all others.

**Tests.** In `ShardRouterTest`, `expiresTheBacklogOfAnUnavailableShardAtItsDeadlines` and `expiresNewAndAbandonedRequestsBetweenTheScansOfABacklog` fail without the fix.

**Cost.** One tree entry for each request that expires in such a backlog. Not measured.
