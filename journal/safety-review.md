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

## Membership, value fragments, map refresh and the warm-up

A second model that had not written the code read these parts, and ran seeds 910,001 to 914,000 and 920,001 to 928,000. It found no way to lose a
commit or to return a wrong value in the first three. Five seeds failed, none with a wrong result.

| Defect | Effect | Fix | Test |
|---|---|---|---|
| A lagging member got one append per read of the log files | Under a load above that rate, a learner never caught up and its move never ended. Traced in seeds 913,720 and 25,184; 921,023 and 921,040 ended in the same state | A read doubles, up to the free window, while it is sent completely. Nothing is buffered. The test's lag of 200 entries ended at 610, and now at 27 | `ReplicationTest` |
| A node exchanged maps only with the nodes of its own map | A removed node on an old disk, whose peers had all left, kept running and served its old map. Seeds 911,530 and 924,772 | It also asks its configured contacts | `MembershipTest` |
| A killed warm-up left its directory, of 11 MB in one trial | Repeated kills could fill the temporary directory, without which RocksDB does not load | The directory is locked, and the next warm-up deletes unlocked ones | `ServerCommandTest` |
| The warm-up ran in a temporary directory of 18 to 60 MiB | It filled it, and the node listened after 14 to 15 s | It is skipped below 256 MiB: 0.4 s | Run on a small `tmpfs` |
| The warm-up drew ports from 10,000 to 29,999 | With a chance of 3 in 10,000 it took the port of a stopped node in that range. A new local client would have committed to the temporary cluster | Ephemeral ports other than the node's | None; found by reading |

After the first two fixes, those seeds and seeds 930,001 to 942,000 passed. With `--memory-mib 1024`, the peak resident memory of an idle node was 688 MiB with the warm-up and 627 MiB without. A read-only temporary
directory stops the node with or without a warm-up, with a message that names it.

**Changes to existing fault tests.** No limit, duration or seed range was weakened. Seeds draw other runs than before, because they also draw membership
faults. The simulated network had stopped checking the dialed address of nodes with `--join`; it now requires one address per node id.

**Left as it is.** A machine that was removed, added again and then emptied can adopt its earlier id from a contact with an old map. It stops with
the error of a removed node, and must be emptied again; the simulator does that for it. With `--restart-quorum all`, a dead learner counts like a dead voter, so a restart of the
voters stops the shard until a node runs at the learner's address.
