# A restart beside a damaged replica stopped the shard

**Found by** an independent tester, on real processes. Node 3 had a destroyed sector, and too little space for the copy of its database. After 48 MiB of writes and a clean restart of node 1, the shard did not commit, and `confirm-disk` did nothing.

**Cause.** The damaged replica applies nothing and may install no snapshot, so it drops all appends once its backlog is full. It still votes. The restart rules knew only [a stalled log](restart-beside-hung-disk.md) as such a member.

**Fix.** The replica reports its stall to the shard's members in each tick, from format 7 on. The same rules then count it as absent from commits. Its disk reports still count, because it votes.

**Rejected.** A report only while the backlog is full: the backlog can fill after the stop. The report of the whole loop: its healthy replicas could then be no witness.
Storing the entries without applying them would fill the disk that is already short of space.

**Cost.** A replica that waits for a rewrite is no witness. A crash beside it needs a confirmation or an arbiter once its backlog is full.

**Test.** `DamagedReplicaTest.servesAfterARestartBesideAReplicaThatWaitsForARewrite`. All four cases fail without the report.
