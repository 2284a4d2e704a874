# Concurrent dependent reads overflowed the stack

**Found by** an independent tester, on real processes.

**Symptom.** An asynchronous body started 500 times `getAsync(a).thenCompose(value -> getAsync(b))`. If the second keys repeated, it failed with `StackOverflowError`.
If they differed, each took its own round trip: 8 s for 2,000.

**Cause.** `ConsistentReader` completed answered calls one at a time, and checked its state after each callback. A callback that read a known key completed the
next call on top of its own stack. One that read a new key made all other answered calls wait for that.

**Fix.** The reader observes all answered calls, and then runs their callbacks. The 2,000 reads take 0.26 s.

**Tests.** `ReadTest`: `completesManyConcurrentReadsWhoseCallbacksReadAKnownKey`, `completesAnAnsweredReadWhileTheCallbackOfAnotherOneWaitsForAShard`.

**Cost.** If the first callback commits, the other answered reads return their values and are validated, instead of failing.
