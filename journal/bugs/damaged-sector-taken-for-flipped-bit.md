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

## No correction without the second checksum

The two exceptions above still served a corrupt value. With 17 bits of a value of `54dd0cf3` inverted, `678d0f45` logged `has a flipped bit` and returned the damaged value. Both exceptions are deleted.

| Option | Result |
|---|---|
| Keep the correction of entries of up to 512 bytes | Rejected. No sector fits in one, but the same 17 bits are miscorrected there, and random damage is in 1 of a million cases (calculated) |
| Only delete the exceptions | Wrong. The logs of 0.1.0 and `54dd0cf3` have no `end` file, so a last batch with one flipped bit would be discarded as torn, and its commit lost silently. Such a batch now counts as damage |
| Count any invalid last batch of an old log as damage | Chosen only for fewer than three replicas, where a refusal can be undone. With three, a power loss of all nodes just before the upgrade would leave no voter |
| Refuse an old log with any gap | Rejected. Most of a log is retained for followers, and damage there needs no refusal. The check therefore reads the applied positions from RocksDB, read-only |
| Verify only when `node.meta` has an old version | Rejected. A directory that `678d0f45` has upgraded can still hold old segments |
| Release the old segments early on all nodes | Rejected for three or more replicas. The node that stopped first lags, and would need a snapshot of each shard, while damage there only causes a rebuild. With two replicas, no follower lacks a commit |
| Compare the replicas automatically after the upgrade | Not built. It reads all data of the cluster, and cannot repair: a rebuild may have copied the value to the majority. It stays a step in the changelog |

The earlier regression was that no release could open a refused directory. All loops are now verified before any file is modified. With real processes, the new build refused a directory of `54dd0cf3` with one flipped bit,
and all files kept their SHA-256. `54dd0cf3` then opened it, and after that the new build did. The manual does not recommend that, since `54dd0cf3` corrects without proof.

**Cost.** With fewer than three replicas, each start reads the logs twice. The check of a log of 226 MiB in the page cache took 456 ms in a cold JVM and 72 to 129 ms afterwards, on a loaded machine.

**Other repairs, by reading.** None guesses a value.

| Repair | What proves it |
|---|---|
| A bit of a table | The file's CRC-32C locates it, and the XXH3 checksums of the blocks confirm it; otherwise it is inverted again. The options files of all three releases name XXH3 |
| A bit of a blob file's header or footer | The header is a constant. The footer holds no value |
| A bit of a segment's header | One CRC-32C over 256 bits, of which the magic number and the segment number are known. A false salt would validate no batch |
| A byte of a damaged entry's group id | It only selects the group that counts as lost. The entry is never used |
| `SalvagingFile` | It substitutes zeros, which must then pass the checksum |
| `MirroredFile` | It reads a copy whose own checksum is valid |
