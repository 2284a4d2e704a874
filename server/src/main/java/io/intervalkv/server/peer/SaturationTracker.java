package io.intervalkv.server.peer;

/**
 * Tells whether a node lacks the headroom to lead all of its shards. Batching makes the CPU time of
 * a loop a poor predictor of that, so a group tries it, and backs off after each failed attempt.
 */
final class SaturationTracker {
  /** The limit of a loop's CPU utilization grows from this value with the share that it leads. */
  private static final double MIN_UTILIZATION_LIMIT = 0.7;

  private static final double MAX_UTILIZATION_LIMIT = 0.9;

  /** An attempt has succeeded once it has lasted this many times the shortest backoff. */
  private static final int SUCCESS_FACTOR = 2;

  /** A node that saturates with a smaller share has not tried to lead its group. */
  private static final int MAX_SPREAD_PERCENT = 50;

  private static final int MAX_BACKOFF_FACTOR = 32;

  private final long minBackoffNanos;
  private long backoffNanos;
  private long endNanos = Long.MIN_VALUE;
  private long lastSampleNanos;

  /** The utilization still includes the work for the shards that have just left. */
  private double meanLeaderPercent;

  /** Until this time, a saturation of gathered leaders repeats an earlier one. */
  private long attemptDeadlineNanos = Long.MIN_VALUE;

  SaturationTracker(FailureDetectionSettings settings) {
    this.minBackoffNanos = settings.leaderReturnDelay().toNanos();
    this.backoffNanos = minBackoffNanos;
  }

  /**
   * Reports one loop's load. That of a node without leaderships is ignored, because no transfer
   * could lower it.
   */
  void recordLoad(LoopLoad.Sample load, int leaderPercent, long nowNanos) {
    meanLeaderPercent +=
        LoopHealth.computeWeight(
                Math.max(0, nowNanos - lastSampleNanos), LoopLoad.UTILIZATION_TIME_CONSTANT_NANOS)
            * (leaderPercent - meanLeaderPercent);
    lastSampleNanos = nowNanos;
    double utilizationLimit =
        MIN_UTILIZATION_LIMIT
            + (MAX_UTILIZATION_LIMIT - MIN_UTILIZATION_LIMIT)
                * Math.max(leaderPercent, meanLeaderPercent)
                / 100;
    if (leaderPercent == 0 || (!load.isOverloaded() && load.utilization() <= utilizationLimit)) {
      return;
    }
    if (!isSaturated(nowNanos) && leaderPercent > MAX_SPREAD_PERCENT) {
      boolean hasAttemptFailed = nowNanos < attemptDeadlineNanos;
      backoffNanos =
          hasAttemptFailed
              ? Math.min(2 * backoffNanos, MAX_BACKOFF_FACTOR * minBackoffNanos)
              : minBackoffNanos;
      endNanos = nowNanos + backoffNanos;
    }
    endNanos = Math.max(endNanos, nowNanos + minBackoffNanos);
    if (leaderPercent > MAX_SPREAD_PERCENT || nowNanos < attemptDeadlineNanos) {
      attemptDeadlineNanos = endNanos + SUCCESS_FACTOR * minBackoffNanos;
    }
  }

  boolean isSaturated(long nowNanos) {
    return nowNanos < endNanos;
  }
}
