package io.intervalkv.transport.routing;

import java.util.concurrent.TimeUnit;

/**
 * Detects a standing queue in the latencies of one kind of request to one endpoint. Like CoDel, it
 * uses the minimum of each interval, which waits for single keys and single stalls do not raise.
 * Measured at the sender, the latency includes socket buffers, which the node cannot observe.
 */
final class CongestionDetector {
  private static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final int MIN_SAMPLE_COUNT = 4;

  /** How long the latency must stay above the target, over at least two intervals. */
  private static final long ONSET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long MIN_REBASE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int REBASE_ROUND_TRIP_COUNT = 10;

  private long baselineNanos = Long.MAX_VALUE;
  private long intervalStartNanos;
  private long intervalMinNanos;
  private int sampleCount;
  private int delayedIntervalCount;
  private long delayStartNanos;
  private long rebaseStartNanos;
  private long congestionEndNanos;

  boolean isCongested(long nowNanos) {
    return nowNanos < congestionEndNanos;
  }

  void addSample(long latencyNanos, long nowNanos, CongestionListener listener) {
    if (sampleCount++ == 0) {
      intervalStartNanos = nowNanos;
      intervalMinNanos = latencyNanos;
    }
    intervalMinNanos = Math.min(intervalMinNanos, latencyNanos);
    if (sampleCount >= MIN_SAMPLE_COUNT && nowNanos - intervalStartNanos >= INTERVAL_NANOS) {
      sampleCount = 0;
      endInterval(intervalMinNanos, nowNanos, listener);
    }
  }

  private void endInterval(long latencyNanos, long nowNanos, CongestionListener listener) {
    baselineNanos = Math.min(baselineNanos, latencyNanos);
    long targetNanos = baselineNanos + TARGET_DELAY_NANOS;
    if (latencyNanos <= targetNanos) {
      delayedIntervalCount = 0;
      return;
    }
    if (delayedIntervalCount++ == 0) {
      delayStartNanos = intervalStartNanos;
      rebaseStartNanos = intervalStartNanos;
    }
    if (nowNanos - rebaseStartNanos
        > Math.max(MIN_REBASE_DELAY_NANOS, REBASE_ROUND_TRIP_COUNT * latencyNanos)) {
      // Throttling has not removed this delay, so its cause is a longer path and not a queue.
      baselineNanos = latencyNanos;
      delayedIntervalCount = 0;
    } else if ((delayedIntervalCount > 1 && nowNanos - delayStartNanos >= ONSET_DELAY_NANOS)
        || isCongested(nowNanos)) {
      congestionEndNanos = nowNanos + CongestionListener.CONGESTION_DURATION_NANOS;
      if (!listener.handleCongestion(latencyNanos, targetNanos)) {
        // Without throttling, a lasting delay does not show that the path is longer.
        rebaseStartNanos = nowNanos;
      }
    }
  }
}
