# Answers that cannot become false

Three faults had one shape: the client reported that something had not happened, and it happened later.

## A failed repetition

A repetition with an idempotency key threw `BOUND_VIOLATED`, and the delayed prepare request of the first call then committed.

| Option | Result |
|---|---|
| Commit a delete of the row before the exception | The obvious fix, and wrong. Validation accepts a read of "no row" if the key is absent at the GC version. That is 40 s old, and a prepare request stays valid for 60 s. `IdempotencyTest` delivers one after 45 s |
| Store the exception as the result | An exception has no codec, and a transient failure would block the order id for a day |
| Commit a fence row of one byte, which reads as "no result" | Chosen. It costs a read and a commit on one shard, only after a failure, and expires like any other row |

The fence is a transaction that reads the row, so it also finds a first attempt that won the race. The call then returns that result.

A fence can fail too. The client cannot know whether it is a repetition, and neither can a stateless service that calls it. So every exception
without a fence became `UnsettledRequestException`, a subclass of `OutcomeUnknownException`. Keeping `DatabaseUnavailableException` was the first plan,
but applications read that as "not booked". The cost is that a refusal under overload is now a cause instead of the exception. It gets no fence, which would
add load. The exception's id is a placeholder for which `getOutcome` fails: any real id would be answered with "aborted".

`bugs/abandoned-idempotent-calls.md` describes how a fence also stops calls that are still running.

## Scopes

| Option | Result |
|---|---|
| Scope and name in the partition key | The unscoped row of 0.1.0 is then on another shard: one more participant in each commit |
| Scope in the value | One row for all scopes, so unrelated applications conflict, and share one expiry |
| Name as the partition key, scope as the sort key | Chosen. One read request gets both rows |

The digest shrank from 32 to 16 bytes, so a row with a scope of up to 16 bytes has no more key and value bytes than before (calculated). An unscoped row with
another digest is ignored, since it may belong to another application.

## Futures

`cancel` completed only the last stage of a `thenApply` chain. Public futures are now copies of internal ones, and a `CommitGate` decides between a
cancellation and the first prepare request.

- Passing `cancel` of a dependent stage to its transaction looked natural. But `thenCombine` and `exceptionallyCompose` can add a second transaction that the
  gate does not know, so that `cancel` returns false.
- Ignoring `orTimeout` during a commit would leave a stage without its bound. It fails with `OutcomeUnknownException` instead.
- `join` compares threads. `isLoopThread` would be wrong: it is always true for `connectOnLoop`, whose futures other threads may wait for.
- `CompletableFuture.allOf` is static and returns a plain future, so no subclass can check its `join`.

## Intents of a blocked body

The third attempt renewed its intents from a timer, whatever its body did. It now renews only after a new key, read result, first write or page. Counting
every call would let a polling loop hold its keys. Counting a pending read would let one unavailable shard block keys on the others. The renewed lease
changed from 130 to 400 ms, depending on the round trip, to 250 ms: with the renewal interval of 50 ms, that is the documented 300 ms. A body that computes for longer
than that between two accesses can lose every conflict.

## Review

A second reader found three counterexamples.

| Case | Before | Now |
|---|---|---|
| A repetition on a closed session, as after a `close` that made the first call's outcome unknown | `IllegalStateException`, which means "has not committed" | `UnsettledRequestException`. A retry loop without a deadline now never ends on that session; a wrong answer is worse |
| The decoder of a stored result throws | Its own exception, for a committed request | The same exception as the cause of an `UnsettledRequestException` |
| A third attempt polls one range every 30 ms for 3 s | Each scan counted as progress, and a writer waited 3,512 ms. Behind a sleeping body it waited 310 ms, its own commit included | A repeated range neither claims nor renews |

## A blocked event loop

`allOf(...).join()` in a body deadlocked its session, timers included.

| Option | Result |
|---|---|
| Run the loop in a `ForkJoinPool` that refuses to block | Not built. It would also fail every short wait for an unrelated future, such as another session's commit, and misses latches |
| Only interrupt the thread | `join` ignores interrupts |
| Close the session | One slow callback would end it permanently |
| Fail the open calls from another thread, through their `CommitGate` | Chosen. It costs a lock and one small record per call. One thread reads each loop's thread state four times a second |

The watchdog cannot see which future the loop waits for, so it fails the newest calls first. `connectOnLoop` has none: its callers rely on callbacks on their own thread.

This work exposed a fault of `orTimeout`. It named the committing attempt, but the runner retried after that attempt's abort. `getOutcome` then answered "aborted" for a call that
committed. The gate now refuses later attempts.

## Refusals of the gateway

`OVERLOADED` for a repetition read as "not booked". An error without a fence is now `OUTCOME_UNKNOWN`, so a refused stream waits for its first request. That wait must be bounded,
or refused streams would hold 20 MiB each. For the remaining streams, and for invalid keys, `Error.settled` is false, its default.
