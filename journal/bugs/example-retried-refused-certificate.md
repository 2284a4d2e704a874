# The Node.js example retried a refused certificate

**Found by** an independent tester, as a lead.

**Cause.** Every gRPC status counted as a broken stream, which was repeated until the timeout and reported as `UNAVAILABLE`.

**Fix.** `UNAUTHENTICATED` and `PERMISSION_DENIED` fail the transaction at once.

**Test.** `reservations.test.js`: "reports a refused certificate without a retry".
