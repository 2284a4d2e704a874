# A slow new leader selected a node with `--avoid-leadership`

**Found by** `AvoidedLeadershipTest.keepsLeadersOnTwoNodesThatStall`, once [another fix](equally-slow-disks-moved-leaders.md) had shifted a planned transfer by a second. Seen in the simulator only.

**Cause.** About 0.1 s after that transfer, the other ordinary node had not stored the first entry of the term. So it did not count as [able to lead](slow-leader-selected-avoiding-node.md).

**Fix.** During the first 250 ms of a term, each responsive follower excludes those of a worse rank.

**Test.** The same test, unchanged, fails without the fix.

**Cost.** A slow new leader stays for up to 250 ms longer if only a node of a worse rank can take over.
