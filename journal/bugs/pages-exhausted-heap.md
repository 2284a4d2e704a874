# Pages of large values exhausted the heap

**Found by** a developer, in the run of [the smallest nodes](../memory-bound.md#the-smallest-node-with-much-data) with 48 shards: a node that had inherited all leaderships exited with `OutOfMemoryError`.
One node of 1,024 MiB with two loops did the same while 6 sessions enumerated a pin with values of 4 MiB. A backup sends the same requests.

**Causes,** from heap dumps:

1. Each loop read 16 pages at a time, whatever its memory. A page can hold a whole value, and so can each of a repair's 8 chunks.
2. The few bytes after a value doubled the reply's buffer to 8 MiB.
3. G1 rounds such arrays up to regions of 4 MiB, and a buffer stayed until its last byte was sent. So a reply took up to 12 MiB, while the budgets counted its unsent bytes.

**Fix.** The count of pages and chunks follows the loop's memory, down to 4. A buffer grows with a margin. A queued frame of 2 MiB or more is copied into parts of 512 KiB.

One run each, on 4 saturated cores. The figures are the most MiB of the heap's 512 that a full collection left.

| Build | 6 sessions | 16 | 48 |
|---|---|---|---|
| Before | Exit | | |
| Before, with regions of 1 MiB | Exit | | |
| Fewer pages, and the margin | 392 | 464 | Exit |
| That, with regions of 1 MiB | | | 364 |
| **Fewer pages, the margin and the parts** | 349 | | 377 |

Smaller regions were rejected, because a large node with many loops has as little heap per loop.

**Tests.** `FrameQueueTest` and `PageMemoryTest`.

**Cost.** One more copy of each frame of 2 MiB or more. A loop with less than 1 GiB of heap reads fewer pages at a time. Neither was timed.

**Limit.** The smallest node still needs full collections of 100 to 350 ms beside such values, and with 48 sessions some enumerations timed out.
