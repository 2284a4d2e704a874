package io.intervalkv.raft;

/**
 * What a replica finds on its disk.
 *
 * @param applied the position of the durable state machine; {@link LogPosition#START} with the
 *     initial membership for a new group, or with an empty membership for a joining member
 * @param isSnapshotRequired whether the state machine is lost; {@code applied} is then its last
 *     known position
 * @param isStateIncomplete whether the repair after a snapshot has yet to finish
 */
public record StartupState(
    AppliedPosition applied,
    RecoveredLog log,
    boolean isSnapshotRequired,
    boolean isStateIncomplete) {}
