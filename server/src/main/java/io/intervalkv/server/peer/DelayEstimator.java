package io.intervalkv.server.peer;

/** Derives the election timeout for one peer from its round trips and its recent delay spikes. */
final class DelayEstimator {
  private static final int SMOOTHING_DIVISOR = 8;
  private static final int ROUND_TRIP_MULTIPLIER = 4;
  private static final int SPIKE_MULTIPLIER = 3;

  private final long minTimeoutNanos;
  private final long maxTimeoutNanos;
  private final long startupSpikeNanos;
  private final double decayPerTick;
  private long roundTripNanos;
  private long spikeNanos;

  DelayEstimator(FailureDetectionSettings settings) {
    minTimeoutNanos = settings.minElectionTimeout().toNanos();
    maxTimeoutNanos = settings.maxElectionTimeout().toNanos();
    startupSpikeNanos = settings.startupElectionTimeout().toNanos() / SPIKE_MULTIPLIER;
    decayPerTick =
        StrictMath.pow(
            0.5, (double) settings.tickInterval().toNanos() / settings.delayHalfLife().toNanos());
    recordStartup();
  }

  void recordStartup() {
    spikeNanos = Math.max(spikeNanos, startupSpikeNanos);
  }

  void recordRoundTrip(long sampleNanos) {
    long boundedNanos = Math.min(sampleNanos, getElectionTimeoutNanos());
    roundTripNanos +=
        roundTripNanos == 0 ? boundedNanos : (boundedNanos - roundTripNanos) / SMOOTHING_DIVISOR;
  }

  /**
   * Records how much later than expected a ping arrived. The sample is limited to the present
   * timeout: one long outage must not slow the next failover by its whole length, whereas repeated
   * stalls raise the timeout exponentially.
   */
  void recordSpike(long delayNanos) {
    spikeNanos = Math.max(spikeNanos, Math.min(delayNanos, getElectionTimeoutNanos()));
  }

  /** Called once per tick. */
  void decaySpike() {
    spikeNanos = (long) (spikeNanos * decayPerTick);
  }

  /** Returns 0 before the first sample. */
  long getRoundTripNanos() {
    return roundTripNanos;
  }

  long getElectionTimeoutNanos() {
    return Math.clamp(
        ROUND_TRIP_MULTIPLIER * roundTripNanos + SPIKE_MULTIPLIER * spikeNanos,
        minTimeoutNanos,
        maxTimeoutNanos);
  }
}
