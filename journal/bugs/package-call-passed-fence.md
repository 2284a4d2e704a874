# A Python or Node.js call committed after a duplicate had failed definitely

**Found by** an independent tester, without a fault, in 9 of 9 runs. Call A had a slow body. Its duplicate B failed with `BOUND_VIOLATED`, capacity returned, and A committed. The Java client ends A as unsettled.

**Cause.** The gateway ended A's stream correctly. The packages then opened another stream, and answered the fence's `retry`, so A acted as a later repetition. The gateway's rule shows only that a caller still waits,
and not that its call began after the fence.

**Fix.** A `retry` for a fence, and each settling response, has the new field `fence`. A call passes a fence only if its `Database` had seen that version before the call began, or if the gateway has known the fence for longer than the call has run.
Otherwise it cancels the stream, and its outcome is unknown. It opens no stream after 9 minutes. The packages also drop a fence's receipt from their session token, where it let running calls pass.

| Option | Verdict |
|---|---|
| Pass a fence at or below the session token | Depends on the order of versions between shards, which [failed before](fence-order-from-cluster-time.md) |
| Only the fences that the `Database` has seen | A caller with a process per repetition would never commit |
| The fence's age by versions | A forward step of the cluster time makes it too old |
| **Those fences, and the age by the gateway's monotonic clock** | Chosen. It needs no agreement of clocks |

The call's own age is the larger of its monotonic and its wall clock's. A suspension that stops both, during a call whose `Database` has not seen the fence, is not detected.

**Tests.** `test_commits_no_running_call_after_a_failed_repetition` and `test_commits_a_repetition_in_a_new_process` of the conformance suite.

**Cost.** After a definite failure in another process, the first repetition through each gateway has an unknown outcome.
