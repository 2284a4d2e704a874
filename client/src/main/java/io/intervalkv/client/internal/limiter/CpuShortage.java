package io.intervalkv.client.internal.limiter;

import java.util.concurrent.TimeUnit;

/**
 * Tells a machine that lacks CPU time from one that stalls. Both delay probes, but between stalls
 * some commits are fast. Confined to the loop.
 */
final class CpuShortage {
  /** For how long every commit must be slow. */
  private static final long MIN_SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** For how long a late probe, or a shortage, counts. */
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long NO_SLOW_COMMIT = Long.MAX_VALUE;

  private long lateProbeNanos = Long.MIN_VALUE;
  private long slowStartNanos = NO_SLOW_COMMIT;
  private long endNanos = Long.MIN_VALUE;

  /**
   * Returns whether the machine lacks CPU time. The ratios are relative to the tolerated delays.
   *
   * @param isShedding whether the calls of this session show an overload anyway
   */
  boolean addSample(double probeRatio, double commitRatio, boolean isShedding, long nowNanos) {
    if (probeRatio >= 1) {
      lateProbeNanos = nowNanos;
    }
    if (commitRatio != CommitDelay.NO_RATIO) {
      slowStartNanos = commitRatio >= 1 ? Math.min(slowStartNanos, nowNanos) : NO_SLOW_COMMIT;
    }
    boolean areCommitsSlow = commitRatio >= 1 && slowStartNanos <= nowNanos - MIN_SLOW_NANOS;
    if ((isShedding || areCommitsSlow) && hasLateProbe(nowNanos)) {
      endNanos = nowNanos + RETENTION_NANOS;
    }
    return nowNanos < endNanos;
  }

  boolean hasLateProbe(long nowNanos) {
    return lateProbeNanos > nowNanos - RETENTION_NANOS;
  }
}
