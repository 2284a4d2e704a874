# One unreadable sector prevented every start

**Found by** independent testers, for `node.meta`, its copy, `node.loop-N.meta` and a log's `manifest`, and by a review for the segments. A read that
failed with `EIO` stopped each start, although random bytes in the same place were repaired.

**Cause.** Only a checksum mismatch counted as damage.

**Fix.** A small file that opens but cannot be read is damaged, and is written again. If neither copy of `node.meta` can be read, that stays a disk
error, because it may be temporary and the alternative discards the node. In a segment, each unreadable sector reads as zeros, which the checksums
then treat like other damage. More than 16 of them in one file remain a disk error.

**Tests.** `AtomicFileTest.replacesOneUnreadableCopyButTakesTwoForADiskError`, `LogDamageTest.eachGroupIsCompleteOrReportedAfterAnyUnreadableFile`.
