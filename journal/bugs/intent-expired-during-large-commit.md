# A large commit outlived its intent

**Found by** an independent tester. With links of 30 MB/s between the nodes, a read for update with 15 MiB of writes lost against a thread that updated the key every 20 ms.

**Cause.** The lease ended while the leader received and logged the values, which precedes the validation.

**Fix.** The lease [follows the upload](../upload-progress.md), and does not expire during the validation of an announced prepare.
On real processes, three of three calls had timed out after 10 or 11 aborts. Three of three then committed in their first attempt, in under 1 s.

**Tests.** `StarvationTest`: `commitsLargeValuesAfterAContendedReadForUpdate`, `keepsTheIntentDuringASlowUpload`. Each fails without the fix.

**Cost.** The key's other writers wait for the whole commit.

## Two leads of a tester about the same leases

| Lead | Result |
|---|---|
| A session's timers can have a tick of 100 ms | By calculation, accesses 200 ms apart then give renewals 300 ms apart, and the lease has 250 ms. A late timer now renews once more (`IntentTest.renewsOnceMoreAfterALateTimer`). Not seen on real processes |
| A timeout over 41 minutes overflows a claim's wait | Not for reads, which end with the attempt after 30 s. After ten conflicts at a latency above 0.42 s, the claim of blind writes threw `ArithmeticException`, which closed the session. Another tester showed that on real processes. The wait now saturates (`IntentTest.claimsBlindWritesAfterManyConflictsOnASlowLinkWithALongTimeout`) |
