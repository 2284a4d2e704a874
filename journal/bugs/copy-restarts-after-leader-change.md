# A copy started again after each leader change

**Found by** an independent tester. A drain of 22 s never ended while the shard's leader paused for 0.5 s every 15 s.

**Cause.** A leader cancelled its snapshots when it stepped down, and the receiver discarded its data in each new term.

**Fix.** A snapshot holds only committed entries, so an accepted one now continues after its sender's term. The receiver waits for the next chunk of a
former leader for 5 s, or for as long as the received chunks took if that is less. The sender asks all voters to retain the later entries; without that,
a new leader under load sent a second snapshot.

**Test.** `SnapshotProgressTest.needsOneSnapshotAlthoughLeadersChangeUnderLoad`, which also fails without the retention.

**Cost.** During a copy, the followers' logs grow like the leader's. If the sender dies, the next copy starts up to 5 s later. A sender that restarts or
is silent for 5 s still makes the copy start again.

**Open.** The retention ignores the disk reserve. An independent tester drained at 1 MiB/s under 6 MB/s of overwrites, and in one run of two that filled
two of three disks of 1,400 MiB. Before this fix, only the leader retained that log. No test shows it yet.
