# A revoked name could not query its own outcomes in a new session

**Found by** an independent tester, with `intervalkv outcome`, and through a gateway that had no session for the name.

**Cause.** A revocation exempts the outcome queries, but a new session first needs the cluster map.

**Fix, for gateways.** A node gives the map to a connection that a gateway has opened for a revoked caller. The gateway has that map anyway.

**Open, for `connect` and the CLI.** The map has all addresses and grants, which a leaked key must not get. The refusal of the map is also what makes a revoked proxy or gateway unready.
A fix needs a kind of session that only queries outcomes. Until then, an administrator's query answers.

**Tests.** `test_answers_the_outcome_query_of_a_revoked_name`, and in `AuthorizerTest`, `givesAGatewayTheMapForARevokedCaller` and the expected failure `letsARevokedNameOpenASessionForItsOutcomes`.
