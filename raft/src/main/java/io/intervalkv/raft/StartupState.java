package io.intervalkv.raft;

/**
 * What a replica finds on its disk.
 *
 * @param applied the position of the durable state machine; {@link LogPosition#START} with the
 *     initial membership for a new group, or with an empty membership for a joining member
 * @param isSnapshotRequired whether a snapshot install was interrupted; {@code applied} is then the
 *     position before that install
 * @param isStateDiscarded whether an install, and not damage, has made the snapshot necessary
 */
public record StartupState(
    AppliedPosition applied,
    RecoveredLog log,
    boolean isSnapshotRequired,
    boolean isStateDiscarded) {}
