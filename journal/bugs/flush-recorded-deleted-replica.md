# A flush recorded the position of a deleted replica

**Found by** an independent tester who read the code.

**Cause.** A flush collects the positions at its start. If a replica's deletion ended before it, the flush put the forgotten position back into `node.loop-N.meta`.
A later replica of that shard with no flush yet could then make the next start after a kill discard the loop's database.

**Fix.** A flush records only the replicas that are still open at its end.

**Test.** `PositionRecorderTest`, which fails without the fix.

**Cost.** None.
