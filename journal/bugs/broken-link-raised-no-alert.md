# A broken link between followers raised no alert

**Found by** a developer who compared the alert rules with `status`. With the packets between two followers dropped, `status` printed
"degraded" and a tolerated failure count of 0, while every node exported only healthy replicas.

**Cause.** `status` [counts only replicas that reach each other](broken-link-tolerated-failures.md). One node cannot decide that, so
`intervalkv_replica_healthy` ignores links, and no rule used `intervalkv_unresponsive_peers`, which was 1 on both followers.

**Fix.** `IntervalKvPeersUnresponsive` fires after 5 minutes, like `IntervalKvShardsDegraded`. A dead node raises both.

**Test.** `alerts-test.yml`, which fails without the rule.
