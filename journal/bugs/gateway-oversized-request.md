# An oversized request broke other calls on its connection

**Found by** an independent tester: 3 of 50 valid calls failed with `INTERNAL`, and the gateway logged `Stream N in unexpected state HALF_CLOSED_LOCAL`.

**Cause.** gRPC sent the trailers for the oversized request on its own thread, while the session's loop wrote the headers of the previous response.

**Fix.** `CallBudget` counts the bytes of each message, and the session's loop closes the stream. gRPC's own limit is off.

**Test.** `GatewayTransportTest.keepsTheConnectionIfAnOversizedRequestFollowsAnUnansweredOne`. The race is rare, so the test also checks that the status is the gateway's own.
