package io.intervalkv.server.replica;

import io.intervalkv.raft.AppliedPosition;

/**
 * What one replica would contribute to the recovery of its shard.
 *
 * @param isDamaged whether it has found its state unreadable, and has no snapshot yet
 * @param baseIndex its log holds the entries after this index through {@code durableIndex}
 */
public record ReplicaContents(
    int shardId,
    int memberId,
    boolean isComplete,
    boolean isDamaged,
    long baseIndex,
    long durableIndex,
    AppliedPosition applied) {}
