# Cold nodes handed their shards to a node with `--avoid-leadership`

**Found by** a developer during benchmarks, and shown in the simulator with stalls of 45 ms on two of three nodes.

**Cause.** A slow leader selects among the followers that are four times faster. The other ordinary node was equally slow, so only the avoiding one remained.

**Fix.** A follower that is responsive and up to date excludes those of a worse rank, however slow it is. A leader whose disk has stalled for two election
timeouts still accepts any successor.

**Test.** `AvoidedLeadershipTest.keepsLeadersOnTwoNodesThatStall`, which fails without the fix. The other cases show that a needed failover still happens.

**Cost.** A slow leader stays until the other ordinary node is four times faster, as in a cluster without the flag.

**A related report was no bug.** Leaders were said to flap when all disks are slow. In 12 simulated runs of 65 s, with 25 to 70 ms on all disks, none changed
(`LeadershipPolicyTest.keepsLeadersOnEquallySlowDisks`). When one disk task in 64 took up to 8 times longer, 4 of 15 runs had 2 to 9 changes among 7 shards, and no
failed transaction. That is the intended reaction to a disk that is slower than its peers for a while.
