# Open: concurrent claims of many contended keys

**Found by** an independent tester, as a lead: 128 threads each claimed 12 of 60 keys in turn, and 110 of 275 calls failed. The simulator reproduces it, for 20 s with a one-way delay of 1 ms:

| Callers; claims | Commits | Failed calls | Takeovers |
|---|---|---|---|
| 128; in turn, in random order | 79 | 173 | 2,237 |
| 128; in turn, sorted | 289 | 15 | 1,691 |
| 128; in one call | 316 | 63 | 13,305 |
| 32; in turn, in random order | 94 | 18 | 1,233 |

**Cause,** from these counts and the code. Nearly all pairs conflict. The oldest transaction takes each key from a blocked holder only after half a lease, 15 ms, and that holder aborts.

**Not attempted.** Ordered claims with long waits would avoid the deadlocks, but hold keys during a wait, which [spreads one key's overload](../hot-keys.md). A leader also does not know that a holder is blocked on another shard.

**Test.** `StarvationTest.commitsConcurrentClaimsOfManyKeysInRandomOrder` is expected to fail.
