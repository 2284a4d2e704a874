# A node could not start, because its replay exceeded the heap

**Found by** an independent tester. After 12 s of large transactions that abort, and a clean stop, each node exited with `OutOfMemoryError` at every start.

**Cause.** Recovery loaded every entry after the flushed state into the heap. Aborted votes fill no write buffer, so that was up to 10 s of log: 1.5 GB.

**Fix.** Recovery keeps at most 4 MiB of payloads per loop. For the other groups it keeps each entry's index, term and type, and the memberships, so all
of Raft's rules work as before. A replica reads the payloads when it applies them or sends them to a follower, 256 KiB at a time. If such a read finds
damage, the node restarts, and recovery reports the loss. This works for logs of earlier releases too. Flushing sooner would not have helped those.

**Tests.** `WriteAheadLogTest.leavesPayloadsBeyondTheLimitInTheFiles` and `failsAtADamagedEntryThatWasNeverLoaded`;
`ReplicationTest.appliesAndReplicatesEntriesWhosePayloadsAreNotLoaded`. Raft's random test and the simulator start with unloaded payloads too.

**Cost.** A large log is read once more during a start. The heap still holds about 60 bytes per unflushed entry.
