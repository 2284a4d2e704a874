package io.intervalkv.server.peer;

/** Tracks the second longest recent stall of one loop, so that a single outlier has no effect. */
final class StallEstimator {

  private long longestNanos;
  private long secondLongestNanos;

  /**
   * @param limitNanos makes outages raise the estimate stepwise, and not by their whole length
   */
  void recordStall(long stallNanos, long limitNanos) {
    long sampleNanos = Math.min(stallNanos, limitNanos);
    secondLongestNanos = Math.max(secondLongestNanos, Math.min(sampleNanos, longestNanos));
    longestNanos = Math.max(longestNanos, sampleNanos);
  }

  void applyDecay(double decay) {
    longestNanos = (long) (longestNanos * decay);
    secondLongestNanos = (long) (secondLongestNanos * decay);
  }

  long getRecurringStallNanos() {
    return secondLongestNanos;
  }
}
