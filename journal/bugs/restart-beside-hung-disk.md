# A restart beside a hung disk stopped the shards, without a remedy

**Found by** an independent tester, on real processes. The syncs of node 3 hung, while its process answered. After a clean restart of node 1, no shard committed. `status` named no command, and `confirm-disk` did nothing.

**Cause.** The restart rules took a member that answers pings for one that can vote. So no promise was made, and a confirmation was withheld in expectation of an election by all voters.

**Fix.** A loop whose log has finished no write for 1 s says so to its peers in each tick, from format 7 on. They count it as absent: for promises, for the choice of a witness, and for the offer of a confirmation.
A leader that only such a member keeps in its term no longer suppresses that offer. Before a finalization the wait remains.

**Rejected.** The delay in the pings needs no new frame, but it is capped at 200 ms, and so equals that of a slow disk.

**Cost.** One byte per peer and tick during a stall. Beside such a member, each commit needs the witness, which it did anyway with three replicas.

**Test.** `RestartDuringOutageTest.servesAfterARestartBesideAHungDisk` and `offersConfirmationAfterACrashBesideAHungDisk`. The tester's script also passed without the fix, because `status`
exited with 0 before it had seen the stall. It now waits 8 s, and then commits.
