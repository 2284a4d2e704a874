# Only the future of a call can roll it back

**Problem.** Applications take a `TimeoutException`, or a `complete` that returns true, for a rollback. An independent tester put `orTimeout` on
`lookup.thenCompose(booking)`. It gave a plain `TimeoutException`, and the booking committed a second later. A derived stage knew only the gate of the first future.

## First design: infer what a stage awaits

Each stage had a `StageScope` with the gates of everything that it waited for. A subclass overrode 41 methods of `CompletableFuture`, and a thread-local variable registered
the calls that a stage's function made. Skipping the function after a timeout was rejected, because that would also cancel a plain read that other stages share.

Each later report added a rule: a stack walk to exempt cleanups and other requests, a compaction of the graph for long loops, and a process-wide freeze so that a
stage's refusal could not overtake its timeout. The files `timeout-*`, `pending-stage-function-commits`, `returned-branch-commits` and `worker-loop-retained-gates` in
[bugs/](bugs) describe them. The guess stayed wrong in both directions:

- Too few: a callback of a plain future, such as `allOf`, starts a transaction that the client cannot connect with the stage. On real processes it committed after the `TimeoutException`.
- Too many: a handler starts the next request of a queue, which looks like a retry, and was rolled back.

At the timeout, [two programs with opposite outcomes look the same](bugs/timeout-after-all-of-commits.md). So no further rule can be right.

## Options

| Option | Result |
|---|---|
| More rules | Cannot be complete, as above |
| Plain JDK futures as derived stages | The least code. But released programs would still see a `TimeoutException`, and then a commit |
| Derived stages report an unknown outcome, and roll nothing back | Chosen. It is never false, and needs no knowledge of the stage |
| Exempt the stages inside a body, or of read-only calls | Rejected: their functions can start a write too |

A `CancellationHandle` replaces the inferred set with one that the application states. It references only calls that are running, and one flag for earlier commits, so a handle
for a whole process does not grow. An open transaction registers each call instead of itself, because the application may drop it without a rollback.
A cancelled idempotent call commits its fence like after any other failure, since its future is still pending.

`getAsync` and its relatives were derived stages of another read. They now return futures of the call, so that their timeouts keep their meaning.

The race between an early completion and the refusal that it causes needs no freeze now. One flag per future decides which thread completes it.

**Cost.** `completeOnTimeout` on a derived stage fails instead of giving its default, even if the stage only reads. The exception has no transaction id; the future of the call has it.

**Gain.** Five classes with 1,056 lines are gone, with a stack walk per call inside a callback. The effect on CPU time was not measured.

**Tests.** `DerivedStageTest`, `CancellationHandleTest` and `EarlyCompletionRaceTest`.

## A stage that escaped

An independent test found that `call.applyToEither(completedPlainFuture, f)` and its eight relatives returned a plain future, because the JDK derives that stage from
whichever side is complete. A later `thenCompose` then reported a `TimeoutException`, and the booking committed, in 12 of 12 cases; `678d0f45` does the same.
`GuardedFuture` now wraps such a result. Wrapping the argument instead would leave a callback on a long-lived future for each call.
