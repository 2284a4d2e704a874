# An empty node joined the former cluster

**Found by** an independent tester, who restored a backup into a new cluster at the same addresses. A dead member of the former cluster returned. Later, a node
started empty while its contacts were down, and joined the former cluster. With its contacts up, it could exit with "cannot choose between two clusters".

**Cause.** An empty node trusted any sender whose map listed its address as much as its configured contacts.

**Fix.** A report of a node that is no contact is judged by the contacts that its map lists:

| Listed contacts | Result |
|---|---|
| One reports the same cluster | The node joins |
| One reports another cluster that lists the node | The report is ignored |
| One is silent | The node joins only if the metadata shard answers |
| All are empty, or none is listed | The node joins, because no contact can ever confirm the cluster |

For the last row, an empty node that a member has contacted now answers polls, except those of the founder. Only the founder's polls can form a cluster.

**Tests.** `FormationTest.ignoresMemberOfFormerCluster` fails without the fix. `findsEmptyInitialNodesThatStartOneByOne` and
`rejoinsServingClusterWhileItsOnlyContactIsDown` cover the joins that must remain.

**Cost.** An empty node waits while a listed contact is silent, no other is a running member, and shard 0 has no leader. `--join` with a running member ends the wait.
No format changed.

**Open.** While its contacts are down, a node still joins a former cluster that serves shard 0 or lists none of them (`ignoresFormerClusterThatListsNoContact`).
It receives the same messages from its own cluster after its contacts have failed or were removed, and must rejoin then. Only a cluster id in its flags would separate the two.
