# A session's running calls waited for its queued ones

**Found by** an independent tester. On an idle cluster, every call failed after 7.5 s with "the call did not start in time". One trigger was a snapshot read inside a transaction's body
while the carriers of virtual threads were busy. The other was a queued caller that had pinned its carrier.

**Cause.** The `CallWindow` counts a call for its whole body. Once it was bounded, the bodies filled it, and waited for a call or a carrier that only an open window could give them.

**Fix.** If the count of running calls is constant for 100 ms, and neither a request nor an admission is pending, they wait for the application. The window then doubles.
Doubling after any period without an end was rejected: it would flood a cluster that has stalled. Exempting nested calls would need a mark on the thread, which an asynchronous body lacks.

**Test.** `StalledWindowTest`. With nested reads, on 4 cores shared with other clusters, the only client process before the fix committed nothing. After it, 17 of 18 had no failure, and 66 to 385 commits in 12 s;
without nested reads they had 48 to 549. The other had 15 commits, and one call reached its timeout of 10 s. That was not traced. The program with pinned carriers passed once before and once after the fix.

**Cost.** Nothing while the window is open. A session whose other requests are always pending does not detect the stall. The calls of blocking bodies [now bypass the window](blocked-calls-filled-the-window.md).
