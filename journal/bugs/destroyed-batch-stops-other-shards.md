# A destroyed log batch stopped shards that had no record in it

**Found by** a reviewer. With one destroyed sector in the logs of two of three nodes, idle shards had no leader again, although they had lost nothing.

**Cause.** The destroyed bytes may have been a vote or an entry of any group, so recovery reported each group without a later record as lost.

**Fix.** The next batch lists the groups of its predecessor, and the `end` file those of the last batch. Only the listed groups are lost. A destroyed last batch
keeps its sequence number, since the restart check would otherwise find the whole disk old. Reconstructing the header was no option: without its checksum,
nothing proves that the records are complete.

**Tests.** `DamagedReplicaTest.servesOtherShardsAfterAMajorityHasLostABatchOfOneShard` and `LogDamageTest.losesExactlyTheGroupsThatErasedBatchesMayConcern`,
which fail without the fix.

**Cost.** Two bytes per batch and one or two per group, a new record type, and version 2 of `end`, which has 510 bytes.

**Limit.** All groups are still suspect after the loss of a batch with a record that concerns the whole loop. Consecutive batches, and those with over 96 groups, were [confined later](../damaged-log-tail.md#runs-of-destroyed-batches).
