# A transaction that overwrote several busy keys starved

An independent tester reset 12 counters while 16 threads added to them. About 70 attempts aborted until the timeout.

**Cause.** Only reads claimed intents. A prepare queues for one key at a time, so younger prepares kept taking its other keys.

**Fix.** After two conflicts, an attempt with several blind writes claims them before it prepares, without reading their values. A refusal is ignored. The tester's resets now commit within three attempts.

**Test.** `IntentTest.claimsBlindWritesWithoutReadingThemAfterTwoConflicts`.
