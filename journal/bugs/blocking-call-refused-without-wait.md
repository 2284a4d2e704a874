# A blocking call was refused for memory without its wait

**Found by** an independent tester. With 200 threads that wrote large values, 13 of 2,400 calls got `DatabaseOverloadedException`, some after 20 ms of a timeout of 60 s.

**Cause.** `acceptBlockingCall` waited for free memory, and then checked it again. Another thread could take it between the two checks.

**Fix.** One check decides. A lock would make the bound exact, but every call of the session would take it.

**Test.** `BlockingAcceptanceTest`.

**Cost.** Threads that find the same free memory all start, so the share of the heap can be exceeded by their calls.
