# A node adopted the state of another cluster

**Found by** an independent tester who read the code, and reproduced in `StateDirectoryTest`.

**Cause.** The state store held no cluster id, and a directory without a node record counted as new unless loop 0 had a log. A state directory
on a disk of its own could survive a wipe or be mounted on the wrong node, and its rows and positions were then taken as they were.

**Fix.** A directory without a cluster in its record is damaged if any loop has a log or a table. State format 5 stores the cluster id beside
the version, and a node stops with an error if it is not its own. It deletes nothing, since the data may be another cluster's only copy. A
store of format 3 or 4 gets the id of the first node that opens it.

**Tests.** `StateDirectoryTest.refusesLeftoverStateWithoutARecordOrALog` and `refusesTheStateOfAnotherCluster`.
