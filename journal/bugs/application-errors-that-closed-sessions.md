# An application's error closed the session

An independent tester found both.

| How it showed | Cause | Fix | Test in `FailureIsolationTest` |
|---|---|---|---|
| A failed add in a transaction of 32 KiB or more closed the session. After a deferred commit, it would have ended a gateway | The reservation computed the written values before the adds were checked, and threw on the loop | A commit with a violation reserves nothing, and aborts as usual | `abortsALargeTransactionWhoseAddFails` |
| A checked exception or an error of the read size listener closed the session | Only `RuntimeException` was caught | Any `Throwable` fails the read | `failsOnlyTheReadWhoseSizeListenerThrowsAnError` |
