package io.intervalkv.server.request;

import io.intervalkv.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Lowers the byte rate of large transfers while small prepares are slow. A window alone lets large
 * transfers keep the disks and the loops of a shard busy at all times. The latency of a prepare
 * includes all of these, those of the followers too.
 */
final class LargeRateLimit {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  private static final double MAX_BYTES_PER_SECOND = 1e11;
  private static final double DECREASE_FACTOR = 0.7;
  private static final double INCREASE_FACTOR = 1.05;

  /** Transfers may be this far ahead of the rate, so that random arrivals need not wait. */
  private static final double BURST_BYTES = 3 << 20;

  /** Fewer samples in an interval may all be waits for one key. */
  private static final int MIN_SLOW_SAMPLE_COUNT = 2;

  /**
   * A delay that this many slow intervals near the minimum rate have not removed has another cause.
   */
  private static final int REBASE_INTERVAL_COUNT = 10;

  private static final double BASELINE_DECAY_FACTOR = 0.998;

  private final EventLoop loop;
  private final double minBytesPerSecond;
  private double bytesPerSecond = MAX_BYTES_PER_SECOND;
  private long nextStartNanos;
  private long intervalStartNanos;
  private long startedBytes;

  private int fastSampleCount;
  private int slowSampleCount;
  private double baselineNanos;
  private int minRateIntervalCount;
  private long minRateDelaySumNanos;
  private long slowDelaySumNanos;

  LargeRateLimit(EventLoop loop, double minBytesPerSecond) {
    this.loop = loop;
    this.minBytesPerSecond = minBytesPerSecond;
  }

  /** Reports how much longer than a round trip to a follower a small prepare has taken. */
  void addSample(long delayNanos) {
    if (delayNanos > baselineNanos + TARGET_DELAY_NANOS) {
      slowDelaySumNanos += delayNanos;
      slowSampleCount++;
    } else {
      fastSampleCount++;
    }
    updateRate(loop.getMonotonicNanos());
  }

  boolean mayStartTransfer() {
    long nowNanos = loop.getMonotonicNanos();
    updateRate(nowNanos);
    return nextStartNanos - nowNanos <= 1e9 * BURST_BYTES / bytesPerSecond;
  }

  void startTransfer(long sizeBytes) {
    startedBytes += sizeBytes;
    nextStartNanos =
        Math.max(nextStartNanos, loop.getMonotonicNanos())
            + (long) (1e9 * sizeBytes / bytesPerSecond);
  }

  private void updateRate(long nowNanos) {
    long elapsedNanos = nowNanos - intervalStartNanos;
    if (elapsedNanos < INTERVAL_NANOS) {
      return;
    }
    // Samples run one after the other, so a slow one stands for several times as many prepares.
    if (slowSampleCount >= MIN_SLOW_SAMPLE_COUNT && 4 * slowSampleCount > fastSampleCount) {
      updateBaseline();
      double actualBytesPerSecond = 1e9 * startedBytes / elapsedNanos;
      // Without transfers in this interval, they are not the cause, or are already being limited.
      if (startedBytes > 0) {
        bytesPerSecond = Math.min(bytesPerSecond, actualBytesPerSecond) * DECREASE_FACTOR;
      }
    } else {
      baselineNanos *=
          StrictMath.pow(BASELINE_DECAY_FACTOR, (double) elapsedNanos / INTERVAL_NANOS);
      bytesPerSecond *= StrictMath.pow(INCREASE_FACTOR, (double) elapsedNanos / INTERVAL_NANOS);
    }
    bytesPerSecond = Math.clamp(bytesPerSecond, minBytesPerSecond, MAX_BYTES_PER_SECOND);
    intervalStartNanos = nowNanos;
    startedBytes = 0;
    fastSampleCount = 0;
    slowSampleCount = 0;
    slowDelaySumNanos = 0;
  }

  private void updateBaseline() {
    if (bytesPerSecond > 2 * minBytesPerSecond) {
      minRateIntervalCount = 0;
      minRateDelaySumNanos = 0;
      return;
    }
    minRateDelaySumNanos += slowDelaySumNanos / slowSampleCount;
    if (++minRateIntervalCount == REBASE_INTERVAL_COUNT) {
      baselineNanos =
          (double) minRateDelaySumNanos / REBASE_INTERVAL_COUNT - TARGET_DELAY_NANOS / 2.0;
      minRateIntervalCount = 0;
      minRateDelaySumNanos = 0;
    }
  }
}
