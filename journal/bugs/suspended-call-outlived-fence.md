# A suspended idempotent call committed after a definite failure

**Found by** an independent tester. A call's machine was suspended for 784 s during the body. A repetition failed definitely, its fence expired, and the first call then committed.

**Cause.** The call's age was checked only at the start of an attempt, against the monotonic clock and the version of its first read. The id was created at the commit, after the suspension, so the shard accepted it.
A suspension before the first read passed too.

**Fix.** A call records the session's estimate of the cluster time when it starts. A suspension can only make that too early. Each read of the key's row compares its version with it, also the read before a fence, and an attempt commits only if its id
was created within 9 minutes of it. The shard refuses an id that is a minute old, and deletes a fence after 11 minutes at the earliest, both by its own logged time. So the check needs no change of the protocol, and works with nodes of 0.3.0.

A check in the shard, of the read's age at the prepare, would not cover a suspension before the read, and needs a new field.

**Tests.** `IdempotencyTest.commitsNoSuspendedCallAfterTheFenceOfARepetitionHasExpired` fails without the fix for a suspension before the read. A simulated pause also fires the timers, so `SuspendedCallTest` covers one during the body.

**Cost.** Calls end after 9 minutes instead of 10. The first call of a session that was suspended for that long, or idle during a forward step of the cluster time by that much, is unsettled once.

## A request that is delayed before its call begins

This stays outside the guarantees, because no fix is possible while a failed request may be repeated. Take two runs. In the first, a request waits in a queue before the application, a duplicate fails definitely, and the request arrives.
In the second, the duplicate fails, and the user repeats the request. From the arrival on, the store gets the same bytes at the same times in both, so it must commit both or neither. Refusing both means that a definite failure is final for
24 hours, which breaks each program that repeats a booking after a truck had no capacity. An application that wants that returns the refusal as the body's result, which each repetition then replays.
The manual said "no earlier call", and now says that a call is earlier if it began earlier.
