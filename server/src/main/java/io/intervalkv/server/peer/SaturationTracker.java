package io.intervalkv.server.peer;

/**
 * Tells whether a node lacks the headroom to lead all of its shards. Batching makes the CPU time of
 * a loop a poor predictor of that, so a group tries it, and backs off after each failed attempt.
 */
final class SaturationTracker {
  /** The limit of a loop's CPU utilization grows from this value with the share that it leads. */
  private static final double MIN_UTILIZATION_LIMIT = 0.5;

  private static final double MAX_UTILIZATION_LIMIT = 0.85;

  /** An attempt has succeeded once it has lasted this many times the shortest backoff. */
  private static final int SUCCESS_FACTOR = 2;

  private static final int MAX_BACKOFF_FACTOR = 32;

  private final long minBackoffNanos;
  private long backoffNanos;
  private long endNanos = Long.MIN_VALUE;

  SaturationTracker(FailureDetectionSettings settings) {
    this.minBackoffNanos = settings.leaderReturnDelay().toNanos();
    this.backoffNanos = minBackoffNanos;
  }

  /**
   * Reports one loop's load. That of a node without leaderships is ignored, because no transfer
   * could lower it.
   *
   * @param utilization the share of the time in which the loop's thread has run
   */
  void recordLoad(boolean isQueueGrowing, double utilization, int leaderPercent, long nowNanos) {
    double utilizationLimit =
        MIN_UTILIZATION_LIMIT
            + (MAX_UTILIZATION_LIMIT - MIN_UTILIZATION_LIMIT) * leaderPercent / 100;
    if (leaderPercent == 0 || (!isQueueGrowing && utilization <= utilizationLimit)) {
      return;
    }
    if (!isSaturated(nowNanos)) {
      boolean hasAttemptFailed = nowNanos < endNanos + SUCCESS_FACTOR * minBackoffNanos;
      backoffNanos =
          hasAttemptFailed
              ? Math.min(2 * backoffNanos, MAX_BACKOFF_FACTOR * minBackoffNanos)
              : minBackoffNanos;
      endNanos = nowNanos + backoffNanos;
    }
    endNanos = Math.max(endNanos, nowNanos + minBackoffNanos);
  }

  boolean isSaturated(long nowNanos) {
    return nowNanos < endNanos;
  }
}
