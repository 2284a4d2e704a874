package io.intervalkv.server.peer;

/** Tracks the second longest recent stall of one loop, so that a single outlier has no effect. */
final class StallEstimator {
  private final double decayPerTick;
  private long longestNanos;
  private long secondLongestNanos;

  StallEstimator(FailureDetectionSettings settings) {
    decayPerTick = settings.getDecayPerTick();
  }

  /**
   * @param limitNanos makes outages raise the estimate stepwise, and not by their whole length
   */
  void recordStall(long stallNanos, long limitNanos) {
    long sampleNanos = Math.min(stallNanos, limitNanos);
    secondLongestNanos = Math.max(secondLongestNanos, Math.min(sampleNanos, longestNanos));
    longestNanos = Math.max(longestNanos, sampleNanos);
  }

  void tick() {
    longestNanos = (long) (longestNanos * decayPerTick);
    secondLongestNanos = (long) (secondLongestNanos * decayPerTick);
  }

  long getRecurringStallNanos() {
    return secondLongestNanos;
  }
}
