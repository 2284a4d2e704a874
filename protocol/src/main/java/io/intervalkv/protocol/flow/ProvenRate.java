package io.intervalkv.protocol.flow;

/**
 * The highest request rate that a resource has recently served without a backlog.
 *
 * <p>A stall anywhere in the cluster delays requests, but adds none. Its burst follows a gap of the
 * same size, so the mean over both stays at the proven rate, and the backlog drains by itself.
 */
public final class ProvenRate {
  /** Covers a failover together with the burst that follows it. */
  private static final double MEAN_TIME_CONSTANT_NANOS = 400e6;

  private static final double DECAY_TIME_CONSTANT_NANOS = 2e9;
  private static final double TOLERANCE_FACTOR = 1.125;

  private double meanRate;
  private double provenRate;

  /**
   * @param intervalNanos the time since the previous sample, including any idle time
   * @param isServed whether the resource has no backlog
   */
  public void addSample(int requestCount, long intervalNanos, boolean isServed) {
    double rate = (double) requestCount / Math.max(1, intervalNanos);
    meanRate -= StrictMath.expm1(-intervalNanos / MEAN_TIME_CONSTANT_NANOS) * (rate - meanRate);
    provenRate +=
        StrictMath.expm1(-intervalNanos / DECAY_TIME_CONSTANT_NANOS)
            * Math.max(0, provenRate - meanRate);
    if (isServed) {
      provenRate = Math.max(provenRate, meanRate);
    }
  }

  /** Returns whether the load can be the cause of a backlog. */
  public boolean isExceeded() {
    return meanRate >= TOLERANCE_FACTOR * provenRate;
  }
}
