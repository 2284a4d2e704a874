# A node's report that it is up cleared its refusal of replicas

**Found by** an independent tester, as a lead. Shown in a unit test only: a move started to a node that had just refused replicas. The next refusal, up to 2 s later, would cancel it.

**Cause.** One table held both the refusals and the times to report back, so each kind of entry replaced the other.

**Fix.** Two tables. The planner uses the first for nodes that are up, and the second for nodes that are down. That also replaces the check that ignored the refusal of a down node.

**Tests.** `MapEditorTest.keepsTheRefusalOfANodeThatReportsBack` fails without the fix. `endsTheGracePeriodOfADownNodeThatRefusesReplicas` covers the former check.

**Cost.** None.
