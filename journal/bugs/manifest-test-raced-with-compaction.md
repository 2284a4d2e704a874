# A test of a truncated manifest depended on a background compaction

**Found by** repeating `StateDirectoryTest` on busy cores.

**Symptom.** `keepsItsTablesIfTheManifestHasLostTheLastFlush` failed in two ways, although the node refused its directory and kept its tables.

**Cause.** The test assumed that no compaction runs. RocksDB sometimes compacts the tables of the first flush ("BottommostFiles"). Then:

- The first half of the manifest references deleted tables, so the node gives that reason instead of the lost flush.
- The stop may leave a compacted input as `.trash`, which the next opening deletes, even a read-only one.

**Fix.** The test first truncates the manifest inside the record of its first table, and requires the reason of the lost flush. Then it truncates at the half,
asks RocksDB whether that half references a missing file, and requires the one reason that follows. It deletes the `.trash` files beforehand, so that the
whole directory listing must stay. The restored manifest must serve the data.

60 runs passed, all with the reason of the lost flush. With 150 writes before the stop, 8 runs passed, all with the other reason.

**Cost.** None. The product is unchanged.
