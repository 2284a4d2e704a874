package io.intervalkv.raft;

/**
 * Tells whether a replica applies committed entries late, as during a replay or a catch-up. As a
 * leader, it would serve nothing until it has applied them all.
 */
final class ApplyLagDetector {
  /** A current follower applies an entry within two heartbeat intervals of its commit. */
  private static final int MAX_LAG_HEARTBEAT_COUNT = 10;

  private final long maxLagNanos;

  /** A commit index, and when it was sampled; 0 before the first sample. */
  private long targetIndex;

  private long targetNanos;

  /** The replica has applied everything that it knew to be committed at this time. */
  private long caughtUpNanos = Long.MIN_VALUE;

  private boolean isLagging = true;

  ApplyLagDetector(RaftSettings settings) {
    maxLagNanos = MAX_LAG_HEARTBEAT_COUNT * settings.heartbeatIntervalNanos();
  }

  /**
   * @param leaderCommitIndex may exceed this replica's log; 0 if it is unknown
   */
  void recordProgress(long appliedIndex, long leaderCommitIndex, long nowNanos) {
    long commitIndex = leaderCommitIndex > 0 ? leaderCommitIndex : targetIndex;
    if (commitIndex == 0) {
      return;
    }
    if (appliedIndex >= Math.min(targetIndex, commitIndex)) {
      if (appliedIndex >= commitIndex) {
        caughtUpNanos = nowNanos;
      } else if (targetIndex > 0) {
        caughtUpNanos = targetNanos;
      }
      targetIndex = commitIndex;
      targetNanos = nowNanos;
    }
    isLagging = caughtUpNanos < nowNanos - maxLagNanos;
  }

  boolean isLagging() {
    return isLagging;
  }
}
