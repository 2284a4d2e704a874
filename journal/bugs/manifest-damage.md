# Damage of RocksDB's MANIFEST

**Found by** independent testers, on real processes:

| Trigger | Effect |
|---|---|
| One bit of a record length, in a database that a repair had written | A healthy leader reported 2,194 of 30,000 acknowledged rows as absent |
| The same bit, with one replica per shard | The start deleted 13 of 26 tables and blob files, the only copy of 155 MiB |
| One bit of a record type | The scrub spun forever, and so did every start |

**Cause.** RocksDB takes a length that reaches past the end of the file for a torn write, and opens the earlier state. A read-write open then
deletes the later files. During a repair, each batch also carried its applied position to the new database, so an earlier state of that had
positions without their rows. Its reader loops on the record types of recycled logs before it verifies their checksum.

**Fix.** Nothing opens a database for writing before `DatabaseVerifier` has accepted it:

1. `ManifestFormat` verifies each record, also in the scrub. A record is torn only if the file ends inside it, no shorter length matches its
   checksum, and no valid record follows.
2. A read-only open looks for the format version, which a repair writes last, also in `54dd0cf3`. A database with tables and without it is a
   partial copy. That covers a lost `state.N.incomplete` and a file-level copy during a repair, which the test reproduces.
3. If the open would delete files, no referenced file may be missing, and each replica must be at its position in `node.loop-N.meta`. That
   covers a truncated or zeroed tail, which has no damaged record.

A repair now withholds a replica's position until its rows are copied.

A position behind the record was first meant to be damage by itself. But a restored old state, a deleted replica and a running rebuild are all
behind it, and opening them deletes nothing. The record now follows such a state at startup, and a replica that waits for a snapshot stores
its marker, so that a later crash does not look like a lost flush.

**Tests.** `ManifestDamageTest` flips each header bit and a data byte of every record, and truncates at every record, in an ordinary and in a
repaired database. `StateDirectoryTest.keepsItsTablesIfTheManifestHasLostTheLastFlush` starts a node.

**Cost.** Each start opens each database once more, read-only. If a crash has left unreferenced files and the positions are unreadable too,
the loop's whole state is rebuilt.
