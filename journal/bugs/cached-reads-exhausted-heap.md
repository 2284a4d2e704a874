# Read-only load exhausted the heap

**Found by** an independent tester, with 400 concurrent reads of 1,000 cached rows of 3,000 bytes.

**Symptom.** Two of three nodes exited with `OutOfMemoryError`.

**Cause.** A reply from the row cache could hold 4 MiB without a reservation, so it bypassed the queue of large reads. A read that did queue
kept copies of its cached values meanwhile. Small replies had only a bound per connection.

**Fix.** A read takes at most 32 KiB of values from memory, and the rest from the store, after its reservation. Encoding from the cache
after the wait was rejected: the rows can change meanwhile, and the read would have to keep its keys pinned for a callback that may never
run. Once a loop's unsent replies reach twice their bound, connections that have a backlog get refusals.

**Tests.** `LeaderMemoryTest.reservesMemoryForLargeReplyOfCachedRows` and
`RequestDispatcherTest.refusesSmallReadsOfConnectionWhoseRepliesOverflowTheLoop` failed before. In the tester's script all nodes now
survive; 1,142 reads were correct and 552 timed out, against 248 and 697 before.

**Cost.** A read of over 32 KiB from one shard now uses RocksDB and the queue of large reads.
