package io.intervalkv.server.peer;

/**
 * Derives the election timeout for one peer from its round trips and the cluster's usual stalls.
 */
final class DelayEstimator {
  private static final int SMOOTHING_DIVISOR = 8;
  private static final int ROUND_TRIP_MULTIPLIER = 2;
  private static final double STALL_MULTIPLIER = 1.5;

  /** Collector pauses have a long tail, which the timeout covers up to a limit. */
  private static final int STALL_TAIL_MULTIPLIER = 3;

  /** A round trip is sustained once it has lasted this many ticks. */
  private static final int SUSTAINED_TICK_COUNT = 5;

  private final long tickNanos;
  private final long minTimeoutNanos;
  private final long maxTimeoutNanos;
  private final long maxStallTailNanos;

  private final long[] recentRoundTripsNanos = new long[SUSTAINED_TICK_COUNT];
  private int recentIndex;
  private boolean hasNewSample;
  private long lastRoundTripNanos;
  private long roundTripNanos;
  private long sustainedRoundTripNanos;
  private long startupAllowanceNanos;
  private long networkTimeoutNanos;
  private long timeoutNanos;

  DelayEstimator(FailureDetectionSettings settings) {
    tickNanos = settings.tickInterval().toNanos();
    minTimeoutNanos = settings.minElectionTimeout().toNanos();
    maxTimeoutNanos = settings.maxElectionTimeout().toNanos();

    maxStallTailNanos = settings.thresholds().maxStallTail().toNanos();
    recordStartup();
    tick(0, 0, 1);
  }

  /** Doubles the minimum timeout for a while, because the peer's code is not compiled yet. */
  void recordStartup() {
    startupAllowanceNanos = minTimeoutNanos;
  }

  /** See {@link NetworkStallEstimator#getMinTimeoutNanos}. */
  void setNetworkTimeoutNanos(long newTimeoutNanos) {
    networkTimeoutNanos = newTimeoutNanos;
  }

  void recordRoundTrip(long sampleNanos) {
    lastRoundTripNanos = sampleNanos;
    hasNewSample = true;
  }

  /**
   * @param commonStallNanos see {@link PeerMonitor#getCommonStallNanos}
   * @param peerStallNanos the recurring stall of this peer. A leader is the node with the fewest
   *     stalls, so the long ones of its followers must not delay its replacement.
   * @param decay see {@link FailureDetectionSettings#computeDecay}
   */
  void tick(long commonStallNanos, long peerStallNanos, double decay) {
    recentIndex = (recentIndex + 1) % SUSTAINED_TICK_COUNT;
    recentRoundTripsNanos[recentIndex] = lastRoundTripNanos;
    sustainedRoundTripNanos = Long.MAX_VALUE;
    for (long sampleNanos : recentRoundTripsNanos) {
      sustainedRoundTripNanos = Math.min(sustainedRoundTripNanos, sampleNanos);
    }
    // The last sample of a silent peer would otherwise raise the timeout faster than it can expire.
    if (hasNewSample) {
      hasNewSample = false;
      roundTripNanos +=
          (Math.min(lastRoundTripNanos, timeoutNanos) - roundTripNanos) / SMOOTHING_DIVISOR;
    }
    startupAllowanceNanos = (long) (startupAllowanceNanos * decay);
    long expectedGapNanos =
        tickNanos
            + ROUND_TRIP_MULTIPLIER * roundTripNanos
            + Math.max(
                (long) (STALL_MULTIPLIER * commonStallNanos),
                Math.min(
                    STALL_TAIL_MULTIPLIER * Math.min(commonStallNanos, peerStallNanos),
                    maxStallTailNanos));
    long floorNanos = Math.max(minTimeoutNanos + startupAllowanceNanos, networkTimeoutNanos);
    timeoutNanos = Math.min(Math.max(expectedGapNanos, floorNanos), maxTimeoutNanos);
  }

  long getLastRoundTripNanos() {
    return lastRoundTripNanos;
  }

  /** Returns the smoothed round trip, or 0 before the first sample. */
  long getRoundTripNanos() {
    return roundTripNanos;
  }

  /** Returns the lowest round trip of the last few ticks, which a single stall does not raise. */
  long getSustainedRoundTripNanos() {
    return sustainedRoundTripNanos;
  }

  long getElectionTimeoutNanos() {
    return timeoutNanos;
  }
}
