# The fix of composed stages missed two cases

**Found by** the independent tester of [that fix](../composed-stage-timeouts.md), without a fault.

| How it showed | Cause | Fix |
|---|---|---|
| A plain `TimeoutException`, after which a transaction that the function of `thenCompose` had started committed | The scope of the returned stage replaced the calls that the function had made | A scope never drops a running call |
| The id of the unknown outcome answered "committed", although the timeout had rolled another booking back | The id of the last call was used, whatever had happened to the others | The id is real only if one call remains whose result no function has received, and no other code is awaited after it |

**Tests.** `ComposedStageTest.rollsBackATransactionThatTheFunctionStartedButDidNotReturn`, `namesNoCommitBesideATransactionThatTheTimeoutRollsBack` and
`namesNoEarlierCommitWhileTheStageWaitsForOtherCode`.
