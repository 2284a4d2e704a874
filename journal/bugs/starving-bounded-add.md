# A bounded add starved on a busy counter

**Found by** an independent tester.

**Cause.** An add whose bound depends on undecided adds waits for their decisions. It queued as an add, which later adds pass, so the
counter always had new undecided adds, and each wait ended in `WRITE_CONFLICT`.

**Fix.** It queues like a write. Later adds wait behind it, and the undecided ones drain.

**Test.** `ShardCounterTest.queuesLaterAddsBehindOneThatWaitsForItsBound`.

**Cost.** Near a bound, an add may wait for one that precedes it, for at most the wait limit of a prepare. It then proceeds.
