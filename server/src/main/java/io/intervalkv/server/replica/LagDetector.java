package io.intervalkv.server.replica;

import java.util.concurrent.TimeUnit;

/** Tells whether a replica has stored and applied what its leader had committed 2 seconds ago. */
final class LagDetector {
  static final long MAX_LAG_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A commit index of the leader, and when it was sampled; 0 before the first sample. */
  private long targetIndex;

  private long targetNanos;

  /** The replica has everything that it knew to be committed at this time. */
  private long caughtUpNanos = Long.MIN_VALUE;

  /**
   * @param completedIndex the last entry that is both durable and applied
   * @param leaderCommitIndex 0 if it is unknown
   */
  void recordProgress(long completedIndex, long leaderCommitIndex, long nowNanos) {
    if (leaderCommitIndex == 0 || completedIndex < targetIndex) {
      return;
    }
    if (completedIndex >= leaderCommitIndex) {
      caughtUpNanos = nowNanos;
    } else if (targetIndex > 0) {
      caughtUpNanos = targetNanos;
    }
    targetIndex = leaderCommitIndex;
    targetNanos = nowNanos;
  }

  boolean isLagging(long nowNanos) {
    return caughtUpNanos < nowNanos - MAX_LAG_NANOS;
  }
}
