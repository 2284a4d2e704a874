# Many versions of one long key prevented every snapshot transfer

**Found by** an independent tester. Under a pin, 25 s of overwrites of one 4,096-byte key made a chunk of 28 MB, above the frame limit.

**Cause.** The queue of garbage collection kept all entries of one key and batch in one record, so that they were deleted atomically. A chunk cannot split an entry.

**Fix.** A record may end after any entry, and a key's tombstone is queued last, so no older version becomes visible. `ChunkScanner` splits the
oversized records that earlier versions have stored.

**Tests.** `CollectionQueueTest`.
