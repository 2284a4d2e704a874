# Callers stayed on a gateway whose certificate was revoked

**Found by** an independent tester. Each transaction failed with `PERMISSION_DENIED`, although the callers also listed a healthy gateway.

**Cause.** The gateway reported the denial of its own certificate like that of its caller.

**Fix.** It reports `UNAVAILABLE`, like a gateway that has lost its cluster, so callers in any language leave it. `Denials` has the texts by which it tells the two apart.
A probe in each package was rejected, because it would not help other gRPC callers.

**Tests.** `test_leaves_a_revoked_gateway`, and `AuthorizerTest.tellsTheDenialsOfAGatewayFromThoseOfItsCaller`.

**Cost.** The calls that reach that gateway before a process leaves it fail, and a blind write does so only at its timeout.
