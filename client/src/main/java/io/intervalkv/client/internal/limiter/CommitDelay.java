package io.intervalkv.client.internal.limiter;

import java.util.concurrent.TimeUnit;

/**
 * Compares the latency of a session's fastest commits with its usual value. A held key or a slow
 * shard delays only the commits that need it. A queue in the session, in the proxy or on all nodes
 * delays even the fastest ones, whatever their shards. Confined to the loop.
 */
final class CommitDelay {
  /** A sample that shows neither a delay nor its absence. */
  static final double NO_RATIO = -1;

  /** The tolerated delay is the usual latency plus this. */
  private static final long MIN_TOLERATED_NANOS = TimeUnit.MILLISECONDS.toNanos(16);

  /** The time constant of the usual latency. */
  private static final double USUAL_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** More load also raises the latency without any queue, so the usual one may rise to this. */
  private static final long MAX_SATURATED_USUAL_NANOS = TimeUnit.MILLISECONDS.toNanos(16);

  private static final int SATURATED_SLOWDOWN_FACTOR = 8;

  /** Calls that wait for an outage or for each other must not keep the window closed. */
  private static final long MAX_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long MAX_RECENT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** This many slow commits in a row without a common shard show a general delay. */
  private static final int MIN_SLOW_COUNT = 4;

  /** This many with a common shard show that only that shard is slow. */
  static final int MAX_SLOW_COUNT = 16;

  /** An accepted latency is then somewhat below the highest tolerated one. */
  private static final double ACCEPTED_FRACTION = 0.6;

  private static final long NO_COMMIT = Long.MAX_VALUE;

  private enum Scope {
    UNKNOWN,
    ONE_SHARD,
    ALL_SHARDS
  }

  private double usualNanos;
  private Scope scope = Scope.UNKNOWN;

  // The slow commits since the last fast one, or since the scope was last determined.
  private int slowCount;
  private long commonShardMask;

  private long minLatencyNanos = NO_COMMIT;
  private long sampleLatencyNanos;
  private long sampleNanos;
  private long commitSampleNanos;

  /**
   * @param shardMask has the bit {@code 1L << shardId} for each shard of the commit
   * @param isSaturated whether a fast commit can be the effect of the window
   */
  void recordCommit(long latencyNanos, long shardMask, boolean isSaturated) {
    minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
    if (usualNanos == 0 || computeRatio(latencyNanos) < 1) {
      slowCount = 0;
      scope = scope == Scope.ALL_SHARDS && isSaturated ? scope : Scope.UNKNOWN;
      return;
    }
    commonShardMask = slowCount++ == 0 ? shardMask : commonShardMask & shardMask;
    if (slowCount >= (commonShardMask == 0 ? MIN_SLOW_COUNT : MAX_SLOW_COUNT)) {
      scope = commonShardMask == 0 ? Scope.ALL_SHARDS : Scope.ONE_SHARD;
      slowCount = 0;
    }
  }

  /** Tolerates {@code latencyNanos}, which the session's load has not caused. */
  void acceptLatency(long latencyNanos) {
    usualNanos = Math.max(usualNanos, ACCEPTED_FRACTION * latencyNanos);
    scope = Scope.UNKNOWN;
  }

  long getSampleLatencyNanos() {
    return sampleLatencyNanos;
  }

  double getUsualNanos() {
    return usualNanos;
  }

  /** Returns the highest tolerated latency, after which a change of the window has had effect. */
  double getResponseNanos() {
    return 2 * usualNanos + MIN_TOLERATED_NANOS;
  }

  boolean hasRecentSample(long nowNanos) {
    return usualNanos > 0 && nowNanos - commitSampleNanos < MAX_RECENT_NANOS;
  }

  /**
   * Ends a sample, and returns its delay relative to the tolerated one, or {@link #NO_RATIO}.
   *
   * @param isSaturated whether the session's own load may cause the delay, which then is not usual
   * @param isExcessive whether the load may do so before the window is saturated
   */
  double takeDelayRatio(long nowNanos, boolean isSaturated, boolean isExcessive) {
    if (minLatencyNanos == NO_COMMIT) {
      if (nowNanos - sampleNanos < MAX_SILENCE_NANOS) {
        return NO_RATIO;
      }
      sampleNanos = hasRecentSample(nowNanos) ? nowNanos : sampleNanos;
      return 0;
    }
    updateUsualLatency(nowNanos, isSaturated, isExcessive);
    sampleLatencyNanos = minLatencyNanos;
    double ratio = computeRatio(minLatencyNanos);
    minLatencyNanos = NO_COMMIT;
    sampleNanos = nowNanos;
    commitSampleNanos = nowNanos;
    if (ratio < 1 || scope == Scope.ALL_SHARDS) {
      return ratio;
    }
    // The threshold of the slow shard bounds its load, without a delay of the other calls.
    return scope == Scope.ONE_SHARD && !isSaturated ? 0 : NO_RATIO;
  }

  private void updateUsualLatency(long nowNanos, boolean isSaturated, boolean isExcessive) {
    double weight = Math.min(1, (nowNanos - commitSampleNanos) / USUAL_NANOS);
    double delayNanos = Math.min(minLatencyNanos - usualNanos, getResponseNanos());
    if (!hasRecentSample(nowNanos) && !isSaturated) {
      usualNanos = (double) minLatencyNanos;
    } else if (delayNanos < 0 || !(isSaturated || isExcessive)) {
      usualNanos += weight * delayNanos;
    } else if (usualNanos < MAX_SATURATED_USUAL_NANOS) {
      usualNanos += weight * delayNanos / SATURATED_SLOWDOWN_FACTOR;
    }
  }

  private double computeRatio(long latencyNanos) {
    return Math.max(0, latencyNanos - usualNanos) / (usualNanos + MIN_TOLERATED_NANOS);
  }
}
