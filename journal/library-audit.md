# Library audit

Problem: the simulator replaces RocksDB, Netty and the file system, so it cannot find a wrong assumption about them. Each assumption
below was read against the source of RocksDB 11.8.1, Netty 4.2.21 or JDK 25, or against `fsync(2)`.

## Mismatches

| Assumption | Source | What happens | Change |
|---|---|---|---|
| RocksDB deletes its trash files | `DBImpl::Open`, `~DeleteScheduler` | Only while it is open, and opening needs space. A node with a full disk waited for space that its own trash held | The node deletes `*.trash` when it finds the disk full |
| `setCanceled` ends a manual compaction | `RunManualCompaction` | Not while it waits behind another one. A close, and so a restart after a disk error, waited for a whole paced compaction: the new test took 14 s | `cancelAllBackgroundWork` first |
| The databases of a process compact independently | `GetBGJobLimits`, `GenericRateLimiter` | A paced compaction sleeps in a shared thread. Four cores gave one thread, and 8 loops got 6 | At least one thread per database |
| The rate limiter covers all reads of a compaction | `CreateBlobFetcherIfNeeded` | Reads of blob files are not charged | Docs and comments only; all figures were measured this way |
| A failed compaction fails the next write | `ErrorSeverityMap` | A full disk is a soft error, and only a failed flush stops writes | Comment only |
| An error on an event loop reaches its fatal error handler | `SingleThreadEventExecutor`, `Bits.reserveMemory` | Exhausted direct memory in a socket write ended only the loop's thread. It is thrown by Java code, so `ExitOnOutOfMemoryError` does not apply | The connection fails, and the error is reported |
| A file that a restarted node reads is durable | `fsync(2)` | Not after a crash between the rename of `node.meta` and the sync of its directory | Opening a directory syncs it |
| New certificates are durable | `fsync(2)` | The entries of new directories were not synced | They are |
| A sync reports earlier failed writebacks | `fsync(2)`, EIO | That is promised only for descriptors that were open then. Backup and export opened one for each sync | The first 512 files stay open. Further files of a backup have only their checksums; a sync per page was not tried |

## Confirmed

| Assumption | Source |
|---|---|
| Each flush, also that of `compactRange`, takes all column families at one sequence number | `AtomicFlushMemTables`, `CompactRangeInternal` |
| A flush returns after tables, directory and MANIFEST are synced, or returns the background error | `AtomicFlushMemTablesToOutputFiles`, `ProcessManifestWrites`, `WaitForFlushMemTables` |
| A close does not flush. No file is ingested; snapshots arrive as batches | `CancelAllBackgroundWork` |
| The options share ownership of the limiter and the file manager, whose destructor joins its thread | `rocksjni/options.cc`, `~DeleteScheduler` |
| An open resumes the deletion of trash. A file with a second hard link is not truncated | `CleanupDirectory`, `DeleteTrashFile` |
| Trash above the ratio is deleted at once, so it is bounded | `DeleteScheduler::DeleteFile` |
| Iterator bounds may change before a seek, and a `DirectSlice` does not free our buffer | `CheckDataBlockWithinUpperBound`, `CheckMayBeOutOfLowerBound`, `DirectSlice` |
| A refreshed iterator sees later writes and range deletions | `ArenaWrappedDBIter::Refresh` |
| `SslHandler` counts its queue toward writability, and without auto-read reads only until it has output | `AbstractCoalescingBufferQueue`, `readIfNeeded` |
| A write to a closed channel releases its buffer. Our three inbound byte handlers release or pass on theirs | `AbstractUnsafe.write`, `SslHandler.write` |
| A channel can move between loops: deregistration is deferred until its handlers have returned | `AbstractUnsafe.deregister` |
| A close during the TLS handshake completes its future, which returns the permit | `SslHandler.channelInactive` |
| `force` repeats after `EINTR`, and `ATOMIC_MOVE` is one `rename`. All reads and writes on a `FileChannel` loop over short counts | `FileChannelImpl`, `UnixFileSystem` |
| No thread that uses a node's files is interrupted, which would close them | `ThreadExecutor` |

A log batch started inside the sector in which its predecessor ended, which [a torn sector could damage](bugs/torn-log-sector.md).

## Can paced compactions fall behind large writes?

Own measurements: one node with 4 loops on 8 cores, `bench documents --keys 90000 --update-percent 100 --rate 300 --seconds 150`,
which overloads it. Each pair ran at the same time, at a load average of 30 to 85 from other work, and alternated between two sets of cores.
"Paced" is `70c644a`; "unpaced" is `b074f8c` without the call that installs the throttle.

| Pair | Updates/s: paced | Unpaced | Peak size in MiB: paced | Unpaced | 60 s later: paced | Unpaced |
|---|---|---|---|---|---|---|
| 1 | 234 | 229 | 8,441 | 8,024 | 4,076 | 3,710 |
| 2 | 186 | 228 | 7,211 | 8,441 | 3,677 | 3,673 |
| 3 | 291 | 194 | 9,010 | 7,818 | 4,881 | 3,693 |
| 4 | 174 | 289 | 7,119 | 8,944 | 3,686 | 3,658 |

No. No run had a write stall, and level 0 reached 16 tables with and without pacing, against 64 at which writes slow down. The longest paced
compaction of the first three pairs took 2.6 s, because large values bypass the limiter. The means are 221 and 235 updates/s; the set of cores mattered far more, so a
cost of that size is neither shown nor excluded. Two earlier runs of `b074f8c` with two loops on one compaction thread reached 18 and 19 tables.
At 100 updates/s, the size in the last 150 s was 4,912 to 5,905 MiB, against 4,867 to 5,419 before the pacing (large-values.md).
