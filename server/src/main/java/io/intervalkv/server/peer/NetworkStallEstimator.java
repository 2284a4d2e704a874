package io.intervalkv.server.peer;

import java.util.concurrent.TimeUnit;

/**
 * Tracks the longest stall of the network between one loop and any of its peers, during which their
 * threads kept running. Virtual machines have one about once a minute, which is too rare for a
 * {@link StallEstimator}. Any node may have the next one, so an election would not avoid it. See
 * journal/customer-peak.md.
 */
final class NetworkStallEstimator {
  /** Leaves time for an election and a commit within a failover of 150 ms. */
  private static final long MAX_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(90);

  /** The next stall may be this many times longer than the known ones. */
  private static final int TAIL_FACTOR = 2;

  /** A stall is remembered for this many times longer than other delays. */
  private static final int HALF_LIFE_FACTOR = 60;

  private double longestNanos;

  /** Ignores an outage, which no timeout should cover. */
  void recordStall(long stallNanos) {
    if (stallNanos <= MAX_TIMEOUT_NANOS) {
      longestNanos = Math.max(longestNanos, (double) stallNanos);
    }
  }

  /**
   * @param decay see {@link FailureDetectionSettings#computeDecay}
   */
  void applyDecay(double decay) {
    longestNanos *= StrictMath.pow(decay, 1.0 / HALF_LIFE_FACTOR);
  }

  /**
   * Returns the lowest election timeout that covers the next stall, and the interval before it. A
   * stall is measured from the first ping that it delays, so it may have begun one interval
   * earlier.
   */
  long getMinTimeoutNanos(long pingIntervalNanos) {
    return Math.min(
        pingIntervalNanos + (long) (TAIL_FACTOR * (longestNanos + pingIntervalNanos)),
        MAX_TIMEOUT_NANOS);
  }
}
