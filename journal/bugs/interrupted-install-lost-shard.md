# Two interrupted installs left a shard with one state

**Found by** a developer who read the code, and reproduced in the Raft simulation, not on real processes.

**Cause.** An install deletes the receiver's state first. After an interruption, the receiver still acknowledged entries. A new leader committed with
it and truncated its log, so the former leader needed a snapshot too, and deleted its state. The loss of one disk then lost the shard.

**Fix.** A replica whose intact state was deleted stores no entries until an install completes. A state is deleted only if its log lacks a
committed entry, so the majority that holds the last commit keeps its states. A restarted leader may have applied less than the receiver,
which refuses its snapshot. It learns from a rejection that the receiver's applied index is committed.

Installing beside the old state would need twice its space, and a generation in each row key.

**Test.** `InterruptedInstallTest`.

**Cost.** Such a replica completes no quorum between two transfers, as it already did not during one. A damaged replica still does, unless its node
has restarted since the repair, because the stored marker does not tell damage from an install.

[Repair in place](../repair-in-place.md) has replaced this rule with the secured index.
