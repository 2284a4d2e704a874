# A silent seed of another cluster passed as another name of a silent node

**Found by** the author of [the previous fix](silent-seed-beside-a-missing-node.md), as an expected failure.

**Symptom.** A connect string listed a member under another name, and a silent node of a second cluster. If a member was silent too, or an earlier release had removed one,
the client connected and committed.

**Cause.** The client guessed that the silent address belonged to the missing node.

**Fix.** It guesses no more. A silent address counts as a node of the answering cluster only if it is equal to that node's, or both resolve to one IP address and port.

**Tests.** `ClusterIdTest.refusesASilentSeedOfAnotherClusterAmongAliases`, `refusesASilentSeedOfAnotherClusterAfterAnEarlierReleaseRemovedANode` and
`refusesASilentSeedOnAnotherHostWithThePortOfASilentMember` fail without the fix.

**Cost.** `connect` fails, and asks for `cluster-id`, if at least half of the addresses are silent and unproven: a second interface or a forwarded port of a dead machine, a proxy on it, or a node
that an earlier release removed. A string of three addresses with one dead machine connects as before.

**Open.** A second cluster whose listed nodes refuse connections, or are a silent minority, is still not detected. Refusing those would stop all new clients after the loss of one proxy.
`refusesAStoppedSeedOfAnotherCluster` is expected to fail.

[A rule without counts or timeouts](../cluster-identity.md) later replaced this fix, and closed the open cases.
