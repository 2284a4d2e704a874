# A read of the log ended with its index page

**Found by** the simulator, with seed 25 of `e972d7ff`: "the placement does not converge". The target of a move and another follower stayed 860 and 3,350 entries behind.

**Cause.** Since [the index is paged](log-index-exhausted-heap.md), a read returned only the entries of one page, whatever its `maxBytes`. The seed's pages had one entry,
and each took two reads of the disk, so the followers received entries no faster than the leader added them. A real page has up to 4,096 entries, so a real node needs a small budget or very many shards for this.

**Wrong guess:** the [pacing of catch-ups](../catch-up.md). The trace showed that the reads did not wait, and that each asked for about 2,200 bytes and returned one entry of about 100.

**Fix.** One background task loads all pages that the read needs, and the read continues into the resident entries.

**Test.** `IndexPagerTest.readsTheEntriesOfSeveralPagesAtOnce`. The seed passes with the fix.

**Cost.** A group keeps the pages of its last read, with fewer than 8,192 entries or 128 KiB, instead of one page.
