# A receiver with a hung disk delayed the snapshots for other nodes

**Found by** a developer, from a tester's lead. Of five processes, two needed snapshots, and the syncs of one hung. The other had installed none of its 15 snapshots after 150 s.
In the simulator it recovered after 365 s instead of 7 s.

**Cause.** A loop sends two snapshots at a time, in the order of their requests. A receiver that answers but writes nothing kept both slots for 2 minutes per pair of shards.

**Fix.** A snapshot without progress for 5 s counts only against the snapshots for the same node. It keeps running.

**Test.** `HungReceiverTest.recoversBesideAReceiverWithAHungDisk` fails without the fix.

**Cost.** If stalled receivers resume, a loop sends two more snapshots for each of them, until those end.
