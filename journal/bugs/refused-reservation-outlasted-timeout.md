# A large commit outlasted its timeout while its reservations were refused

**Found by** a developer who wrote an expected-failure test for bulk loads. In a scripted session, the call was still running 2 s after its timeout, and sent 1,000 requests per second.

**Cause.** Only the timeout of a request ended the wait. After the refusal time each request was repeated without a backoff, and a reply that arrived before the next sweep kept it from timing out.

**Fix.** The commit is refused when a backoff ends at the refusal time. Reads already did that.

**Test.** `AdmissionTest.endsALargeCommitByItsTimeoutAlthoughEachRefusalArrivesAtOnce`, which fails without the fix. It was not shown on real processes.

**Cost.** None.
