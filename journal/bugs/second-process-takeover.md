# A short pause let a second process end the real node

**Found by** an independent tester, with a node that was started with another node's `advertise` address. After a pause of 400 ms, the real node exited with code 8.

**Cause.** Peers accepted the second process as soon as the first had been silent for an election timeout. That speed is meant for a restart after a power loss.

**Fix.** A process that a peer has refused twice, 500 ms apart, while the first one responded, is no restart. It takes over only once the first
one's connection has ended, which takes 5 s of silence. After a longer pause it still does, since that is how a machine is replaced. The peers that it connects to log it.

**Test.** `DiskIdentityTest.keepsFirstProcessThroughShortPauseBesideSecondOne`.

**Open.** Two processes that start during a partition can replace each other in different shards, and then both exit. No commit is lost.
`keepsOneOfTwoProcessesAfterAPartition` shows it, and is expected to fail. A tie-break would have to recognize one process across shards, but tokens are
random per replica, and clones have equal disk ids. It was not built.
