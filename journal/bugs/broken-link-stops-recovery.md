# One broken link between two leaders stopped the recovery of their transactions

**Found by** an independent tester. With all packets between two of three nodes dropped, every shard served. But 17 of 64 keys of a killed client were still held after 30 s.

**Cause.** A resolver asks the other participants' leaders directly. Only clients asked a follower to relay their requests, because relays of nodes could have formed a cycle.

**Fix.** Nodes ask for relays too, except for a request that they are relaying themselves. The same run then had 0 of 64 failed reads.

**Test.** `BrokenLinkTest.resolvesTheVotesOfADeadClient`, which fails without the fix.

**Cost.** Such a request takes one more round trip. Two leaders still cannot resolve a vote if no replica of either shard reaches both.
