package io.intervalkv.server.peer;

/**
 * Tells a rise of a loop's load from the backlog after a stall of its host, its network or its
 * clients. Such a backlog only makes up for the work that was missing just before it.
 */
final class BurstDetector {
  /** Long enough to contain both a stall and its backlog. */
  private static final double RECENT_TIME_CONSTANT_NANOS = 250e6;

  private static final double USUAL_TIME_CONSTANT_NANOS = 3e9;

  /** The backlog after a stall of up to 200 ms raises the recent request rate by less. */
  private static final double MIN_RATE_RATIO = 1.5;

  /** Requests that have become more expensive reach this in about half a second. */
  private static final double MIN_CPU_SHARE = 0.95;

  /**
   * A loop that led no shard takes over what one other loop has served, and the backlog of that.
   */
  private static final long TAKEOVER_NANOS = 1_000_000_000;

  private long leadingNanos;
  private double recentRequestRate;
  private double usualRequestRate;
  private double recentCpuShare;

  void recordTick(long elapsedNanos, boolean isLeading, int requestCount, double cpuShare) {
    double requestRate = (double) requestCount / elapsedNanos;
    double recentWeight = LoopHealth.computeWeight(elapsedNanos, RECENT_TIME_CONSTANT_NANOS);
    recentRequestRate += recentWeight * (requestRate - recentRequestRate);
    recentCpuShare += recentWeight * (cpuShare - recentCpuShare);
    leadingNanos = isLeading ? leadingNanos + elapsedNanos : 0;
    if (leadingNanos < TAKEOVER_NANOS) {
      usualRequestRate = recentRequestRate;
    } else {
      usualRequestRate +=
          LoopHealth.computeWeight(elapsedNanos, USUAL_TIME_CONSTANT_NANOS)
              * (requestRate - usualRequestRate);
    }
  }

  boolean hasLoadRisen() {
    return recentRequestRate > MIN_RATE_RATIO * usualRequestRate || recentCpuShare > MIN_CPU_SHARE;
  }
}
