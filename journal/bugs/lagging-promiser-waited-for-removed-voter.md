# A lagging member waited for a removed voter, and blocked all elections

**Found by** the simulator, in 1 of 10,000 new seeds (97008530, on 580a7d11): "the placement does not converge". One shard had no leader for 65 s, while all three voters ran and were connected. `status` asked for no confirmation. Nothing was lost.

**Cause.** A member had [promised](../restart-during-outage.md) its vote to a witness. It was then cut off, and missed the move of the third voter. The witness, the arbiter and the move's target restarted, so nobody could release the promise,
and only an election by all voters was possible. The member counts in that once it has renounced its admission, which it did only if all voters *of its own log* were reachable.
That log still listed the move's source. A loop connects only to the members of its shards in the map, so the source stayed unreachable although it ran. Release 0.3.0 has the same condition.

**Fix.** It also renounces if all voters of the longest reported log are reachable. `ReplicaCheck` uses that membership to decide that no confirmation is needed. A renunciation equals a restart of the replica and keeps the promise, so no quorum rule changes.

**Rejected by reasoning.** The map's replicas, as for a removed witness: they list a dead source until a leader has reported the completed move.

**Wrong guess.** The map's epoch showed a confirmation of the metadata shard, so the [second election](../history-numbers.md#two-elections) was the first suspect. The blocked shard was never confirmed, and was in term 4.

**Cost.** None: no new message, and nothing on the path of a commit.

**Test.** `RestartDuringOutageTest.servesAfterRestartsBesideALaggingMemberThatMissedTheMoveOfTheThirdVoter`.
