package io.intervalkv.raft;

/**
 * A leader's view of another member.
 *
 * @param matchIndex the last index that the member is known to hold durably
 * @param isResponsive whether the member has responded within twice its election timeout
 * @param isSnapshotPending whether the member needs a snapshot, or has not finished the repair
 *     after one
 */
public record FollowerStatus(
    int memberId,
    long matchIndex,
    boolean isRecovering,
    boolean isResponsive,
    boolean isSnapshotPending) {}
