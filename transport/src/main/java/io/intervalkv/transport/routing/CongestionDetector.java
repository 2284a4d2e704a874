package io.intervalkv.transport.routing;

import java.util.concurrent.TimeUnit;

/**
 * Detects a standing queue in the latencies of one kind of request to one endpoint. Like CoDel, it
 * uses the minimum of each interval, which waits for single keys and single stalls do not raise.
 *
 * <p>Throttling removes a delay only if a saturated resource causes it. So a short delay counts
 * only while the endpoint's or the session's event loop is saturated. For all other resources, such
 * as disks, links and followers, a long delay counts, until a decrease fails to change it.
 */
final class CongestionDetector {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final int MIN_SAMPLE_COUNT = 4;

  private static final long SATURATED_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long SATURATED_ONSET_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long UNSATURATED_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(60);
  private static final long UNSATURATED_ONSET_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long MIN_REBASE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int REBASE_ROUND_TRIP_COUNT = 10;
  private static final int BASELINE_RISE_DIVISOR = 16;
  private static final int BASELINE_FALL_DIVISOR = 4;

  /** A latency that changes by less than its value divided by this counts as unchanged. */
  private static final int UNCHANGED_LATENCY_DIVISOR = 8;

  /** Learns that requests wait in a standing queue. */
  interface Listener {
    /**
     * @param latencyNanos the lowest latency of recent requests
     * @param targetNanos the latency to aim for; below {@code latencyNanos}
     */
    void handleCongestion(long latencyNanos, long targetNanos, long nowNanos);
  }

  /** A run of consecutive intervals whose latency exceeded a threshold. */
  private static final class DelayRun {
    private int intervalCount;
    private long startNanos;

    /** Returns the duration of the run, or 0 if it has fewer than two intervals. */
    long addInterval(boolean isDelayed, long intervalStartNanos, long nowNanos) {
      intervalCount = isDelayed ? intervalCount + 1 : 0;
      if (intervalCount == 1) {
        startNanos = intervalStartNanos;
      }
      return intervalCount > 1 ? nowNanos - startNanos : 0;
    }
  }

  private final Listener listener;
  private final DelayRun shortDelayRun = new DelayRun();
  private final DelayRun longDelayRun = new DelayRun();

  /** The smoothed latency without a queue at a loop, or -1 before the first interval. */
  private long baselineNanos = -1;

  /** The lowest latency since a long delay was last accepted, including that delay. */
  private long minLatencyNanos = Long.MAX_VALUE;

  /** The last reported latency of the present long delay, or 0. */
  private long reportedLatencyNanos;

  private long reportNanos;
  private long lastLatencyNanos;
  private long intervalStartNanos;
  private long intervalMinNanos;
  private int sampleCount;

  CongestionDetector(Listener listener) {
    this.listener = listener;
  }

  /** Returns whether the latency is at least halfway to a long delay. */
  boolean isLatencyRaised() {
    return lastLatencyNanos > computeLongThresholdNanos() - UNSATURATED_DELAY_NANOS / 2;
  }

  /**
   * @param isLimited whether the window is limited; a delay is then reported without an onset
   */
  void addSample(long latencyNanos, boolean isSaturated, boolean isLimited, long nowNanos) {
    if (sampleCount++ == 0) {
      intervalStartNanos = nowNanos;
      intervalMinNanos = latencyNanos;
    }
    intervalMinNanos = Math.min(intervalMinNanos, latencyNanos);
    if (sampleCount >= MIN_SAMPLE_COUNT && nowNanos - intervalStartNanos >= INTERVAL_NANOS) {
      sampleCount = 0;
      updateBaseline(intervalMinNanos, isSaturated || isLimited);
      detectShortDelay(intervalMinNanos, isSaturated, isLimited, nowNanos);
      detectLongDelay(intervalMinNanos, isLimited, nowNanos);
    }
  }

  private void updateBaseline(long latencyNanos, boolean isQueueLikely) {
    if (baselineNanos < 0) {
      baselineNanos = latencyNanos;
    } else if (latencyNanos < baselineNanos) {
      baselineNanos -= (baselineNanos - latencyNanos) / BASELINE_FALL_DIVISOR;
    } else if (!isQueueLikely) {
      baselineNanos +=
          Math.min(latencyNanos - baselineNanos, SATURATED_DELAY_NANOS) / BASELINE_RISE_DIVISOR;
    }
  }

  private void detectShortDelay(
      long latencyNanos, boolean isSaturated, boolean isLimited, long nowNanos) {
    long targetNanos = baselineNanos + SATURATED_DELAY_NANOS;
    boolean isDelayed = isSaturated && latencyNanos > targetNanos;
    long runNanos = shortDelayRun.addInterval(isDelayed, intervalStartNanos, nowNanos);
    if (runNanos > Math.max(MIN_REBASE_DELAY_NANOS, REBASE_ROUND_TRIP_COUNT * latencyNanos)) {
      // Throttling has not removed this delay, so other work saturates the loop.
      baselineNanos = latencyNanos;
    } else if (isDelayed && (isLimited || runNanos >= SATURATED_ONSET_NANOS)) {
      listener.handleCongestion(latencyNanos, targetNanos, nowNanos);
    }
  }

  private long computeLongThresholdNanos() {
    return baselineNanos < 0
        ? Long.MAX_VALUE
        : 2 * Math.max(baselineNanos, minLatencyNanos) + UNSATURATED_DELAY_NANOS;
  }

  private void detectLongDelay(long latencyNanos, boolean isLimited, long nowNanos) {
    lastLatencyNanos = latencyNanos;
    minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
    long thresholdNanos = computeLongThresholdNanos();
    boolean isDelayed = latencyNanos > thresholdNanos;
    long runNanos = longDelayRun.addInterval(isDelayed, intervalStartNanos, nowNanos);
    if (!isDelayed) {
      reportedLatencyNanos = 0;
      return;
    }
    // A decrease shows only after the queue of its time has drained, and in later requests.
    if (runNanos < (isLimited ? INTERVAL_NANOS : UNSATURATED_ONSET_NANOS)
        || nowNanos - latencyNanos < reportNanos + reportedLatencyNanos) {
      return;
    }
    if (Math.abs(latencyNanos - reportedLatencyNanos) < latencyNanos / UNCHANGED_LATENCY_DIVISOR) {
      minLatencyNanos = latencyNanos;
    } else {
      reportedLatencyNanos = latencyNanos;
      reportNanos = nowNanos;
      listener.handleCongestion(latencyNanos, thresholdNanos / 2, nowNanos);
    }
  }
}
