# A cold gateway refuses a fixed concurrency (open)

**Found by** an independent tester. 2,000 asyncio tasks with a timeout of 30 s ran through a gateway that had just started, with everything on 4 loaded cores. In a rerun, 7,600 calls got `OVERLOADED`, from second 3 to second 12.

**Cause, in part.** All refusals had the messages of the session's `SheddingRule`. That takes three periods with a rising count of open calls as an excess, and then sheds while calls wait.
That the gateway's slow acceptance of streams causes the rise is a guess; it was not measured.

During the rise, a fixed concurrency and an open load are indistinguishable, and a later start of shedding would lengthen the queues of each real burst.

**Attempt, not kept.** Shedding paused every 2 s, and resumed only if the count still rose after 100 ms. The test below passed, as did a model of 2,000 callers with a backoff of up to 80 ms. With 500 ms they were still refused,
because callers that return one by one look like an excess during each pause. The tester's tasks probably return as slowly. The simulator's overload tests did not finish with it.

**Test.** The expected failure `TransactionLimiterTest.endsSheddingForAFixedConcurrencyThatHasRisenGradually`.
