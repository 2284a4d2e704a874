# A scan waited for a held key beyond its page

**Found by** an independent tester. A transaction with an unavailable shard held one key of a partition. Every scan of that partition then timed out, also one for its first row.

**Cause.** A scan waits for the writers of its whole range, because it does not know where its page ends before it has read it.

**Fix.** When the wait for a writer expires, after 1 s, the scan cuts its range before that writer's keys, and reads the page. A full page is the answer. Otherwise the scan is repeated as before.
Reading the page first would save that second, but a scan that then has to wait would keep one of the loop's 16 page reservations.

Enumerations still wait. They need every shard, including the unavailable one, so none could finish.

**Test.** `BlockedReadTest.scansPageThatEndsBeforeHeldKey` was expected to fail. It now also covers reverse scans, and a page that does need the key.

**Cost.** Such a page takes 1 s, and a blocked scan reads the rows before the held key once a second.

**Restricted.** It made [fresh scans stale](scan-of-several-requests-missed-commit.md), which now omit a writer only under further conditions.
