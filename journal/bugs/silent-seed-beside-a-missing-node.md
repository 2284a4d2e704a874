# A removed or stopped node hid the silent seed of another cluster

**Found by** a reviewer of [the first fix](silent-seed-of-another-cluster.md). A connect string listed two clusters, and one was silent. If the other had ever removed a node,
or had one that did not answer, the client connected to it.

**Cause.** The client counted such nodes, and let each excuse any one silent seed.

**Fix.** The map records the addresses of removed nodes. A silent seed with an unknown address is taken for another name of a missing node only with a reason:
a seed that answers is such a name too, or the two are a host name and an IP address with one port.

**What is impossible.** Let a client list `a,x`, where `a` is another name of a member, and let `x` and one member be silent. Either `x` names that member, or it belongs to another
cluster. The client receives the same bytes in both runs, and must connect in the first. `refusesASilentSeedOfAnotherClusterAmongAliases` shows the second.
Name resolution would not decide it, since a machine can have several IP addresses, and a dead one may have none. The same holds for a node whose removal an earlier release did not record.

[A later fix](silent-seed-among-aliases.md) refuses both runs unless name resolution shows the first.

**Tests.** `ClusterIdTest.refusesASilentSeedOfAnotherClusterAfterTheRemovalOfANode` and `refusesASilentSeedOfAnotherClusterBesideAStoppedAndASilentMember`; both fail with the former count.

**Cost.** The stored map gains a list at the first removal, and grows by one address per removal. A string that mixes advertised and other host names fails with an error if half of
its addresses are silent other names.
