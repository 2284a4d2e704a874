# A pipelined idempotent request got `INVALID_REQUEST` without a fence

**Found by** a reviewer in the code.

**Symptom.** A caller with an idempotency key sent its commit before it had read a `retry`. The error was `INVALID_REQUEST` without `settled`, although the
protocol promises `OUTCOME_UNKNOWN` whenever an earlier stream may still commit.

**Cause.** That error [writes no fence](half-closed-repetition-never-committed.md), but kept its code.

**Fix.** It becomes `OUTCOME_UNKNOWN`, like the refusal of a first request. The message names the cause.

**Test.** `GatewayRepetitionTest.reportsAnUnknownOutcomeForARequestThatWasPipelinedBeforeARetry`, which fails without the fix.

**Cost.** None.
