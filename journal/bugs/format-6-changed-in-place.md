# The build after 0.3.0 discarded that release's data directories

**Found by** comparing the encodings of `a048fa77` and `323e55bf`, and at the same time by an independent tester on real processes. Each upgraded node called its `node.meta` corrupt, moved all replicas to `damaged/`
and started empty. Old clients got malformed frames. No build with this bug was released.

**Cause.** Format 6 counted as unreleased while `323e55bf` was written, so it was changed in place. The fuzz corpora were regenerated with each change, and no test had files of `a048fa77`.

**Fix.** Each difference belongs to format 7:

| Difference | In format 6 |
|---|---|
| The map's grants; `ownerSeed`; `unconfirmedMicros`; `undisputedMicros`; `wakeupCostNanos` | Omitted. A session adopts a seed from a later map |
| `SetGrant`, `SetRevocation`, `ListFeeds`, expiring writes | Refused, with the step `upgrade finalize` |
| `GetVote` | Not sent; recovery still resolves the vote |
| `DeclareCaller` | A release of no intents. Omitting it by the cluster's format would leave older connections undeclared after the first grant |
| `PERMISSION_DENIED` | `INVALID_REQUEST` |
| An expiring row in a reply | A plain byte string |
| A latest page that omits a writer | `WAIT_EXPIRED`, as 0.3.0 answers. A flag in the request would have worked too, but needs more code |
| Feed records that span log entries, with chained checksums | One record per entry, divided by the old size rule. A marker byte tells the rows apart. A position without a checksum adopts the next one |
| Feed cursors | Version 1 while no position has a checksum, so that a consumer can roll back |
| Compressed log entries; summaries of several batches; `end` version 3 | Not written. `end` stays at version 2, since `node.meta` guards the directory |

Backups and exports differ only for expiring rows, which need format 7. RocksDB of 0.3.0 reads the LZ4 blocks of the metadata column family.

**Tests.** `FrameFuzzTest.keepsTheEncodingsOfFormat6` has the corpus of `a048fa77`. `ReleasedFilesTest` and `ReleasedFeedTest` open files that its build wrote. `EarlierFormatTest`,
`LogCompressionTest.compressesNothingBeforeFormat7` and `LogDamageTest.encodesTheSummariesOfFormat6AsLists` cover the rest.

**Cost.** A frame that is sent before its socket's handshake ends is encoded twice and waits for it, so `NettyTransportTest` counts two writes instead of one. The first attempt refused an expiring write with
`INVALID_REQUEST`, which the client repeated for its whole timeout; it now fails at once.

The same import of `323e55bf` had turned two symbolic links in `sdk/` into text files, so neither package built. An independent tester found that.
