# One slow reader ended a shared intent for all

**Found by** an independent tester. Beside 24 readers that paused for 400 ms, about half of the long transactions on their key failed, although they renewed their claims.

**Cause.** A key referred only to the lease of the first holder. When that expired, writers passed.

**Fix.** Validations, claims and queues all use `SharedIntents.findEffectiveLease`: that of the oldest reader that has not expired. On real processes, none of eight calls then failed.

**The same mistake elsewhere,** a tester's lead: a transfer of leadership exported only the holder. It also turned the exclusive intents of a protected attempt into shared ones. Both are fixed within the existing format.
A reader that replaces an expired holder must not inherit its exemption from the promises, so its entry carries the full read version.

**Tests.** `StarvationTest.keepsAnIntentThatIsSharedWithStalledReaders`, and in `ShardIntentTest` `keepsTheOtherReadersOfASharedIntentAfterATransfer` and `keepsTheExclusiveIntentOfARenewedClaimAfterATransfer`. Each fails without the fix.
`bindsAReaderByThePromiseToTheExpiredHolderThatItReplacesInATransfer` guards the exemption.

**Cost.** A write or a claim of a key with a shared intent visits its readers.
