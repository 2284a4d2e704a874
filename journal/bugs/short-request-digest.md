# Two crafted requests shared an idempotency digest

**Found by** a reviewer, by reading. A row held 64 bits of its request's digest, so a caller could find two requests with one digest in about 2^32 steps. The second then got the first one's result, instead of `IdempotencyMismatchException`.
No collision was computed.

**Fix.** From format 7 on, a result row has 64 more bits of the same SHA-256, in the header of a new value tag. A reader of format 6 gets the row without that header, so clients of 0.3.0 replay it.

| Option | Verdict |
|---|---|
| A longer prefix in the byte string | Clients of 0.3.0, which stay in use after the finalization, would report a mismatch for each true repetition |
| The same, with a conversion by the nodes | Without a tag, the layout is ambiguous: a crafted digest can equal the first 8 bytes, again in 2^32 steps |
| The row format of 0.2.0, which has 128 bits | 133 bytes per key instead of 60 |
| **A value tag with a header** | Chosen |

**Test.** `IdempotencyTest.refusesARequestWithOnlyTheSameShortDigest`.

**Cost.** 68 bytes per key instead of 60. A row that a client of 0.3.0 wrote, or that a backup restored, keeps 64 bits until it expires.
