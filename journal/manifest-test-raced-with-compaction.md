# A test of a truncated manifest depended on a background compaction

**Found by** repeating `StateDirectoryTest` on busy cores.

**Symptom.** `keepsItsTablesIfTheManifestHasLostTheLastFlush` failed in two ways, although the node refused its directory and kept its tables.

**Cause.** The test assumed that no compaction runs. RocksDB sometimes compacts the tables of the first flush ("BottommostFiles"). Then:

- The first half of the manifest references deleted tables, so the node gives that reason instead of the lost flush.
- The stop may leave a compacted input as `.trash`, which the next opening deletes, even a read-only one.

**Fix.** The test first truncates the manifest inside the record of its first table, and requires the reason of the lost flush. Then it truncates at the half
and accepts either reason. Both times all files except `.trash` must stay, and the restored manifest must serve the data.

**Cost.** None. The product is unchanged.
