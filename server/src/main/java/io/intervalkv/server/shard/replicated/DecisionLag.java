package io.intervalkv.server.shard.replicated;

import io.intervalkv.server.shard.ShardSettings;
import java.util.concurrent.TimeUnit;

/**
 * How late clients have recently decided their commits, measured in the versions of the log. A
 * follower needs no clock for it, and so knows as a new leader whether commits are slow. It is only
 * in memory, and only selects recovery delays.
 */
public final class DecisionLag {
  private static final long MIN_LAG_MICROS =
      TimeUnit.MICROSECONDS.convert(ShardSettings.DEFAULT.recoveryDelay());

  /** The lag falls by 1 s in this many seconds, like the delay that it causes. */
  private static final int DECAY_FACTOR = 4;

  private long lagMicros;
  private long sampleMicros;

  /**
   * @param startMicros the approximate time of the vote
   * @param maxVersion that of the shard, which approximates the time of the decision
   */
  void recordDecision(long startMicros, long maxVersion) {
    if (maxVersion - startMicros > MIN_LAG_MICROS) {
      lagMicros = maxVersion - startMicros;
      sampleMicros = maxVersion;
    }
  }

  /** Returns 0 unless a recent decision was later than the usual recovery delay. */
  public long computeLagNanos(long clusterMicros) {
    long decayMicros = Math.max(0, clusterMicros - sampleMicros) / DECAY_FACTOR;
    return TimeUnit.MICROSECONDS.toNanos(
        lagMicros - decayMicros > MIN_LAG_MICROS ? lagMicros - decayMicros : 0);
  }
}
