# Damage of the spare log segment marked all groups as lost

**Found by** an independent tester, by reading the code. `LogDamageTest` confirmed it: bit 0 of the header of the prepared, unused segment lost all groups.

**Cause.** Without a valid header, recovery has no salt, and so cannot tell that the segment holds no batch. The scrub skipped that segment, so such
damage could stay on several nodes until they restarted.

**Fix.** One flipped bit of any segment header is corrected with its checksum. The running log checks the spare's header and file each second, and
replaces it. After a clean stop, the [end record](../damaged-log-tail.md) proves that the spare was empty. Other damage between a crash and the next start
still counts as a loss, since the segment may have held batches.

**Tests.** `LogDamageTest.losesNothingToAFlippedBitInAnySegmentHeader` and `losesNothingToADestroyedSpareSegmentAfterACheckOrAStop`.
