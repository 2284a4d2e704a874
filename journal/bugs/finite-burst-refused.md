# An idle cluster refused most of a finite burst

**Found by** a comparison with the previous release, on real processes.

**Symptom.** One session started 30,000 asynchronous blind writes at once, and 29,614 were refused. So were 5,371 of 10,000 snapshot reads. Both kinds of call had just
come under admission. The release had the same fault less often: on 5 shared cores it refused 24,950 of 30,000 blind writes in one of two runs, and 23,325 of 30,000 updates.

**Causes.**

- The application made its calls in 200 ms, but the session's loop needed a second to start them. It took that for a growing backlog, and shed all of it.
- Each waiting attempt drew four times per second. With 100,000 of them, the loop did little else: without shedding, 1,452 committed before their timeouts.

**Fix.** While the loop lags or throttles itself, a backlog counts as growing only if the application's calls span 1 s. Those calls must account for the growth of the present period:
a tester showed that, with only the latest call's time as the rule, one other thread of the session had up to 92% of a burst refused (`shedsNoFiniteBurstBesideOtherCalls`). The backoff is at least 25 µs per waiting attempt.

**Result.** On 32 idle cores, 30,000 blind writes took 2.4 s, 100,000 took 5.3 s, and 100,000 snapshot reads 4.6 s, without a refusal.

**Tests.** `SessionLoadTest`: `shedsOnlyIfTheCallsContinue`, `shedsWithinHalfASecondUnlessItsOwnLoopIsSaturated`. `AdmissionBackoffTest.limitsTheDrawRateOfALargeBacklog`.

**Cost.** A session whose own loop is overloaded holds about 1.2 s of calls before it sheds, instead of 300 ms. In one run each, 8 such sessions committed 34,422 per second in a burst, instead of 42,730. A large backlog drains at 40,000 calls per second or less.
