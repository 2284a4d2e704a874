# An empty node joins the former cluster

**Found by** an independent tester, who restored a backup into a new cluster at the same addresses. A dead member of the former cluster returned. Later, a node
started empty while its contacts were down, and joined the former cluster. With its contacts up, it could exit with "cannot choose between two clusters".

**Cause.** An empty node trusts any sender whose map lists its address.

**Fixed: with its contacts up.** The node ignores a sender whose map lists a contact that now belongs to another cluster with the node's address.
`FormationTest.ignoresMemberOfFormerCluster` shows it. No cost was measured.

**Open: with its contacts down** (`ignoresFormerClusterWhileItsContactsAreDown`), **or unknown to the former cluster** (`ignoresFormerClusterThatListsNoContact`).

| Attempt | Result |
|---|---|
| While a listed contact is silent, join only if the metadata shard answers | Built, and undone. A second tester restarted a cluster whose contacts were drained and stopped, with one disk empty. The restart checks of all shards waited for the empty node, which waited for shard 0. `rejoinsRestartedClusterWhileItsOnlyContactIsDown` covers that case |
| Also join if a majority of shard 0's members report the cluster | Not built. While shard 0 lacks its majority, the restart checks of the data shards would still wait |

The node receives the same messages from a former cluster as from the survivors of its own, which need it. Only a cluster id in its flags would separate the two.

[A rule without counts or timeouts](../cluster-identity.md) later replaced this fix, and closed the open cases.
