package io.intervalkv.server.peer;

import java.util.concurrent.TimeUnit;

/**
 * Estimates the part of a node's delay that its leaderships cause, and that would therefore follow
 * them to a successor. On a machine with few cores, that is most of it. A sample is the decrease of
 * the delay after a transfer to a healthier node. See journal/two-terabytes.md.
 */
final class OwnDelayEstimator {
  /** Twice the time constant of the delay, and far below the duration of a host's stalls. */
  private static final long SAMPLE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final double TIME_CONSTANT_NANOS = 120e9;

  private boolean isSampling;
  private long transferDelayMicros;
  private long minDelayMicros;
  private long transferNanos;
  private long previousSampleMicros;
  private long estimateMicros;
  private long estimateNanos;

  void recordTransfer(long delayMicros, long nowNanos) {
    if (!isSampling) {
      isSampling = true;
      transferDelayMicros = delayMicros;
      minDelayMicros = delayMicros;
      transferNanos = nowNanos;
    }
  }

  /** Takes the lower of two samples, because a host's stalls can end just after one transfer. */
  void recordDelay(long delayMicros, long nowNanos) {
    // A shard can return before the end of the sample.
    minDelayMicros = Math.min(minDelayMicros, delayMicros);
    if (isSampling && nowNanos - transferNanos >= SAMPLE_DELAY_NANOS) {
      isSampling = false;
      long sampleMicros = transferDelayMicros - minDelayMicros;
      estimateMicros =
          Math.max(
              getEstimateMicros(nowNanos),
              Math.min(sampleMicros, applyDecay(previousSampleMicros, nowNanos)));
      estimateNanos = nowNanos;
      previousSampleMicros = sampleMicros;
    }
  }

  long getEstimateMicros(long nowNanos) {
    return applyDecay(estimateMicros, nowNanos);
  }

  private long applyDecay(long micros, long nowNanos) {
    return micros == 0
        ? 0
        : (long) (micros * StrictMath.exp((estimateNanos - nowNanos) / TIME_CONSTANT_NANOS));
  }
}
