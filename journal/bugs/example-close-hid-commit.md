# After `close`, the Node.js example reported a commit as a plain error

**Found by** an independent tester, on real processes.

**Symptom.** The application closed its session while a commit waited for a paused node. `runTransaction` failed with "Channel has been shut down",
without a code or an id, and the write committed.

**Cause.** `resolveOutcome` converted only the errors of its query's callback. gRPC throws on a closed channel instead. An exception of `onResolution` escaped too.

**Fix.** Every failure of `resolveOutcome` is `OUTCOME_UNKNOWN`, with the id.

**Test.** `reservations.test.js`: "an outcome stays unknown if close fails its resolution", and the same for `onResolution`.

**Cost.** None.
