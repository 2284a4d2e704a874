# A read after a failed read was not fresh

An independent tester suspected both cases from the code, and unit tests confirmed them.

| Case | Cause | Fix |
|---|---|---|
| A `getAll` throws `CounterException`, and a later `get` of another of its keys returns an old value | The values that the call never returned stayed cached | They are forgotten, unless a concurrent call waits for them |
| The first read of a snapshot fails while it rereads a lagging key, and its retry gets the old version | The version was selected before that reread | It is selected afterwards, unless concurrent calls are waiting for it |

**Tests.** `FailureIsolationTest.readsAKeyAgainThatAFailedCallDidNotReturn` and `selectsNoSnapshotVersionInAFailedFirstRead`.
