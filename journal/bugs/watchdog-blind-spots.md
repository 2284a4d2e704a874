# The watchdog ignored two deadlocks

An independent tester blocked two sessions in each other's blocking reads, and one in `thenAccept(CompletableFuture::join)`. All their calls hung, and nothing was logged.

**Cause.** The watchdog ignored a stack whose first frame outside the JDK was the client's. Java 25 hides the frame of a method reference.

**Fix.** The client's own code never parks its loop for a second, so a parked loop always counts. The message names the first frame of the application, if there is one.

**Tests.** `BlockingApiTest.endsTheDeadlockOfTwoSessionsThatReadInEachOther` and `endsAWaitInAMethodReference`.
