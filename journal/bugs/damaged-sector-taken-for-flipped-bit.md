# A damaged log sector was taken for a flipped bit

**Found by** an independent tester. After one sector of one node's log was zeroed, clients read a value with about 4,080 wrong bytes. `status` was healthy,
and `--verify-replicas` exited with 0. With values of 500,000 bytes, 10 to 15 of 16,940 sectors had that effect. `54dd0cf3` has the same code.

**Cause.** Any damage has the CRC-32C syndrome of some bit of its entry with a probability of the entry's bit count / 2^32. `BitCorrection` confirmed a correction with the entry's
checksum, which has the same polynomial, and so always agreed. A torn write after a power loss could take the same path. The comparison of replicas used that polynomial too.

**Fix.** Each batch ends with a CRC-32 of another polynomial, which must confirm a correction. The comparison of replicas uses that one, so it finds values that were already corrupted.
A batch of an earlier release has no such record, so a bit in one of its entries is corrected only if the entry has at most 512 bytes.

**Regression.** A second tester showed that one such bit then stopped a single node, whose directory no release could open any more. With fewer than three replicas, the bit is therefore corrected as before,
unless its entry has a run of zeros. Other damage of an old log can still be taken for a bit there. That cannot be fixed: both produce the same bytes, and no other copy exists.
`refusesAnyOtherDamageWithoutASecondChecksumIfItCannotBeRebuilt` is its expected failure.
A third tester showed the reverse: a real flipped bit beside a value's own zeros stops that node. Entries of up to 512 bytes are now corrected. For larger ones the refusal stays,
because a stopped node is better than a corrupt value, and the upgrade starts with a backup.

**Rejected.** Another polynomial for the entries: `DamagedBatch` needs equal ones to prove that a batch's other records are intact. No correction inside entries:
one flipped bit would stop a cluster of one node. Only a test for zeroed sectors: a torn write leaves the old content of a recycled segment.

**Similar code.** The correction of a table is confirmed by its blocks' XXH3 checksums, as the options files of each release show. Headers and footers have at most 256 bits.

**Tests.** Three cases of `BitCorrectionTest`, and `StateStoreTest.changesChecksumWithADifferenceThatPreservesTheChecksumsOfTheLog`. Each fails without the fix.

**Cost.** 5 bytes and one more checksum per batch, on the sync thread. `node.meta` and the wire format have version 5.
