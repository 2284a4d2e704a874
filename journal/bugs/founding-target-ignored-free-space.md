# A rebuild filled the disk of a founding node

**Found by** an independent tester. A cluster had grown from three nodes to four, with disks 88% full. After the fourth was killed, a rebuild filled another disk, and three shards had no leader.

**Cause.** Voters are exempt from the [check of the free space](rebuild-filled-disks.md), and an empty replica starts with the voters of the first map.
Conversely, an emptied voter that was not in that map refused its snapshot below the limit for moves.

**Fix.** A copy is optional if the map names its receiver as the target of a move, and no membership since the start of that move makes it a voter.

**Tests.** `startsNoCopyOnAFoundingNodeWithoutSpace` and `restoresAnEmptiedVoterThatIsNoFounderBelowTheLimitOfMoves` in `RebuildDiskSpaceTest`. Both fail without the fix.

**Cost.** The snapshots of every emptied voter can now [fill its disk](voter-snapshot-fills-disk.md) if they do not fit, as those of a founding one could.
