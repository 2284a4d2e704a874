# A request that a paused gateway read late committed after a settled failure

**Found by** an independent tester in the code, and reproduced by another. A caller gave up on a paused gateway, repeated its request on
another, and got an error with `settled`. The first gateway continued, read the request, and committed it.

**Cause.** A fence invalidates earlier reads of the key's row, and stops calls that began before it. The gateway's call begins when it reads the
request, after the fence. No timeout helps: `timeout_ms` and gRPC's deadline are both relative.

**Fix.** If the first attempt finds a fence, the first request gets `retry`. Only a caller that still waits can send the next `retry_count`.

**Tests.** `GatewayRepetitionTest.commitsNoAbandonedRequestThatArrivesAfterASettledFailure` and `commitsARepetitionThatAnswersTheRetry`.

**Cost.** A caller that repeats a request after a settled failure has to answer `retry` on its stream.
