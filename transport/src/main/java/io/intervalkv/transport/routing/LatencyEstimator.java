package io.intervalkv.transport.routing;

import java.util.concurrent.TimeUnit;

/** Derives how long a reply may take from measured latencies, like TCP's retransmission timer. */
final class LatencyEstimator {
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * A slow network has a long tail, which the few samples of one session do not show. The searches
   * of thousands of sessions would add packets, and slow it further.
   */
  private static final int MIN_MEAN_FACTOR = 3;

  /** Allows for a transfer and replication rate of 50 MB/s. */
  private static final long NANOS_PER_BYTE = 20;

  /** The replies of one phase have almost equal latencies, and must not erase the deviation. */
  private static final long MIN_DECAY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private long meanNanos;
  private long deviationNanos;
  private long lastChangeNanos;

  void addSample(long latencyNanos, long nowNanos) {
    // The limit keeps a single stalled reply from delaying the next failover.
    long errorNanos = Math.min(latencyNanos, 2 * getExpectedDelayNanos(0)) - meanNanos;
    meanNanos += errorNanos / 8;
    long changeNanos = Math.abs(errorNanos) - deviationNanos;
    if (changeNanos > 0 || nowNanos - lastChangeNanos >= MIN_DECAY_INTERVAL_NANOS) {
      deviationNanos += changeNanos / 4;
      lastChangeNanos = nowNanos;
    }
  }

  long getMeanNanos() {
    return meanNanos;
  }

  long getExpectedDelayNanos(long requestBytes) {
    return Math.min(
            Math.max(
                Math.max(meanNanos + 4 * deviationNanos, MIN_MEAN_FACTOR * meanNanos),
                MIN_DELAY_NANOS),
            MAX_DELAY_NANOS)
        + requestBytes * NANOS_PER_BYTE;
  }
}
