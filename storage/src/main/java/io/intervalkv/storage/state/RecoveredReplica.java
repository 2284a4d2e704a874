package io.intervalkv.storage.state;

import io.intervalkv.raft.AppliedPosition;
import org.jspecify.annotations.Nullable;

/**
 * The stored state of a replica when it is opened.
 *
 * @param appliedPosition null if no position was ever stored
 * @param isSnapshotRequired if true, the data is lost, {@code memoryImage} is empty, {@code
 *     appliedPosition} is the last known one, and {@code state} is unusable until a snapshot is
 *     installed
 * @param isDamaged whether this start has found that loss
 */
public record RecoveredReplica(
    ReplicaState state,
    @Nullable AppliedPosition appliedPosition,
    ShardState.MemoryImage memoryImage,
    boolean isSnapshotRequired,
    boolean isDamaged) {}
