# The gateway failed a stream whose unknown outcome resolved to an abort

**Found by** an independent tester, in the code.

**Cause.** `TransactionStream` took the cause of a `retry` from the attempt's result listener, which sees only `Unknown` if the client's outcome
query finds the abort. The stream then ended with a `NullPointerException`, or named the cause of an earlier attempt.

**Fix.** Each attempt starts with a default cause.

**Test.** `ResolvedAbortTest`, which hides the results from the listener.
