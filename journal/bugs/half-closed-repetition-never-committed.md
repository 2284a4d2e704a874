# A gateway caller that half-closes could never repeat a request

**Found by** an independent tester, before a release. The caller sent its key, writes and commit in one message, and ended its input. After one abort or cancelled stream, every repetition got `retry`.

**Cause.** Such a caller cannot answer the `retry` that [follows a fence](late-gateway-request-after-fence.md). The gateway then wrote another fence for the ended stream, although it claimed nothing.

**Fix.** A stream that is cancelled, or that leaves a `retry` unanswered, writes no fence. Neither does the error for a request that was sent before that `retry`. After a settled failure, the token of the `retry` has a suffix that names the fence, and a request with that token runs at once.

A caller that neither answers nor passes that token stays refused after a settled failure. Its repetition has the same bytes as a request that it abandoned earlier, which must not commit.

**Tests.** `GatewayRepetitionTest.commitsAOneMessageRepetitionAfterACancelledStream` and `commitsAOneMessageRepetitionOnlyWithTheTokenOfARetryAfterTheLastFence`. `commitsAPipelinedRepetitionWithTheTokenOfItsLastResponse` covers a caller that does not wait for responses. All fail without the fix.

**Cost.** A token can be 18 characters longer.
