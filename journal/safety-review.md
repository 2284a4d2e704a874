# Review of consensus, the log and the node runtime

The simulator replaces threads, files and RocksDB, so it cannot find defects in them. A model that had not written the code
read the `raft` module, the write-ahead log, request routing, and the server's node, peer, replica, request, formation, restart and
runtime packages. It found no way to lose a commit or to return a wrong value. It found these defects:

| Defect | Effect | Fix | Test |
|---|---|---|---|
| RocksDB reports a missing blob file or manifest as an I/O error | The node was not rebuilt, and met the same error after each restart | A missing file in an existing directory is corruption. The Java binding has no subcode for it, so the message decides | `RocksDbEngineTest` |
| The storage was closed 10 s after the request to stop a loop | A stalled task could use freed native memory | A node waits for its loops without a timeout | `LocalEnvironmentTest` |
| An existing directory was assumed to be durable | A crash between `mkdir` and the sync, and a later power loss, could remove it, where a file's sync does not cover its directories | Opening syncs the parent of the deepest existing directory | `LocalDirectoryTest` |
| A reply handler of the client threw | The session closed, but that call never ended | The session tracks its open calls | `BlockingApiTest` |
| One rejected id from the future raised the shard's highest creation time | Each later leader looked up every new id in its store: 2,000 lookups for 2,000 commits | `CreationTimeSet`: no lookup | `ShardRecoveryTest` |
| Ranges were searched linearly | A stall of 2 s | See `scans-counters-intents.md` | `RangeIndexTest` |

A table or blob file that is overwritten while the node runs had no test. The node was already rebuilt correctly
(`ThreeNodeClusterTest`).

**Ids from the future.** Refusing their `Resolve` would leave the commit unknown until its timeout, and could block the keys of a
shard with a faster clock. One interval for all future ids fails with two wrong clocks. Eight intervals that close their smallest gap
failed the test with ids from 20 different hours, because the gap after the present was as small as any. The gap that is smallest
relative to its distance is closed instead.

**Left as it is.** A connection treats any `MalformedDataException` from its listener as a bad frame, also one from applying a
committed entry. The next tick applies that entry again and stops the node, and the partial entry is never written.
