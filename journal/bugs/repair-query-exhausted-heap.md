# One node's repair exhausted the heap of both sources

**Found by** an independent tester, on real processes with 1,024 MiB. Keys of 4,000 bytes had 1,600 versions each behind a pin. Both healthy nodes exited within 10 s of the third one's return.

**Cause.** A query was bounded by its prefix-compressed size, in which a version costs about 6 bytes. The source expanded the whole list, to about 190 MB, for all shards at once.

**Fix.** The source keeps the list compressed, and decodes one key at a time, which also covers a receiver of the previous release. A receiver ends its list at 16 MiB of whole keys, because the source still validates it on its loop.

**Cost.** The list is decoded twice. Only keys that compress more than 64-fold need more steps.

**Test.** `ReplicaRepairTest.boundsAListByTheSizeOfItsWholeKeys`.
