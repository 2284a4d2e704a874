package io.intervalkv.storage.state;

import io.intervalkv.raft.AppliedPosition;
import org.jspecify.annotations.Nullable;

/**
 * The stored state of a replica when it is opened.
 *
 * @param appliedPosition null if no position was ever stored
 * @param isInstallInterrupted if true, the data is incomplete, {@code memoryImage} is empty, {@code
 *     appliedPosition} is the one stored before the install, and {@code state} is unusable until a
 *     snapshot is installed
 * @param isDamaged whether damage, and not an install, has left the data incomplete
 */
public record RecoveredReplica(
    ReplicaState state,
    @Nullable AppliedPosition appliedPosition,
    ShardState.MemoryImage memoryImage,
    boolean isInstallInterrupted,
    boolean isDamaged) {}
