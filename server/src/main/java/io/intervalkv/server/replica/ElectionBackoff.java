package io.intervalkv.server.replica;

import io.intervalkv.protocol.cluster.Endpoints;
import java.time.Duration;

/**
 * Counts a shard's recent changes of leader. Load follows the leadership, so a flooded shard makes
 * each new leader look slow, and replacing them in turn would leave little time for commits.
 */
final class ElectionBackoff {

  private static final int MAX_EXPONENT = 3;

  private final long periodNanos;
  private int lastLeaderId = Endpoints.NONE;
  private long lastChangeNanos;
  private int recentChangeCount;
  private boolean hasSeenPreVote;

  ElectionBackoff(Duration period) {
    periodNanos = period.toNanos();
  }

  /** Only changes after a pre-vote count. A transfer has none. */
  void recordPreVote() {
    hasSeenPreVote = true;
  }

  void tick(int leaderId, long nowNanos) {
    if (nowNanos - lastChangeNanos > periodNanos) {
      recentChangeCount = 0;
    }
    if (leaderId != Endpoints.NONE && leaderId != lastLeaderId) {
      recentChangeCount += lastLeaderId != Endpoints.NONE && hasSeenPreVote ? 1 : 0;
      hasSeenPreVote = false;
      lastLeaderId = leaderId;
      lastChangeNanos = nowNanos;
    }
  }

  /** Returns whether a slow leader is left in place. A dead one is still replaced. */
  boolean isActive() {
    return recentChangeCount > 1;
  }

  /** Doubles {@code timeoutNanos} for each recent change after the first. */
  long scaleTimeout(long timeoutNanos) {
    return timeoutNanos << Math.clamp(recentChangeCount - 1L, 0, MAX_EXPONENT);
  }
}
