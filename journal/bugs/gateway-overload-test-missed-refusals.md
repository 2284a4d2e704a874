# A test waited forever for a refusal, and a stall ended the shedding

**Found by** CI: `GatewayOverloadTest.refusesStreamsWhileItsSessionsShedWithoutASessionLoop` did not end in 120 s.

**Wrong guesses.** A deadlock of the start queue, or a shedding rule that never starts. The test's thread was in its first loop, so that loop was repeated on a loaded machine,
with the limiter's state printed every 2 s. One of 60 repetitions did not end within 14 s. Both sessions shed all the time, served 890 calls/s each, and had 966 to 1,017 calls queued.

**Cause.** The test was wrong. A session that sheds accepts calls until 1,024 are queued. The test filled the queue, slept 10 ms, and only then asked for a refusal, when about ten
slots were free again. It passed only if the initial backlogs of both sessions were above 1,024 at the same time.

**A bug of the product** was hidden behind it. That refusal did not prolong the shedding, which only the loop did. So one second into a stall of its loop, an overloaded session accepted
every call again, up to its share of the heap. The test blocks the loops, and would have failed whenever its two requests took longer than that.

Of two runs of the old class beside a load, one did not end in 900 s, and left no thread dump. Probably an assertion failed while the loops were blocked, and the gateway's close then waited for them.

**Fix.** A refusal for a full queue prolongs the shedding. The test submits calls until its end, and expects a refusal only once the loops are blocked. Its assertions on the streams are unchanged, and a failure releases the loops.

**Test.** `TransactionLimiterTest.keepsRefusingCallsWhileItsQueueIsFullAndItsLoopStalls`.
