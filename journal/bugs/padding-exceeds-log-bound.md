# The padding of small batches let the log exceed its bound

**Found by** a reviewer, from the code.

**Cause.** A busy loop flushed its state after 96 to 128 MiB of entries. Each batch fills whole sectors of 4 KiB, so the log could be several times that size by then.

**Fix.** The growth of the log counts toward the same threshold.

**Test.** `LogPaddingTest`, which fails without the fix.

**Cost.** More flushes under a load of many small batches. Not measured.
