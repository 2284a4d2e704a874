package io.intervalkv.protocol.flow;

import java.util.random.RandomGenerator;

/**
 * Draws the priorities of one session's new transactions. All nodes compare the same priority with
 * their thresholds, and so refuse the same transactions.
 *
 * <p>A priority is exponentially distributed, and lowered by the logarithm of the session's rate of
 * draws. So a threshold admits the same rate from each session that offers more than that, and all
 * transactions of the others. Raising it by {@link #SCALE} divides that rate by e.
 */
public final class Priorities {
  public static final int SCALE = 64;

  /** Admits one in 500 transactions of a session that is nearly idle. */
  public static final int MAX_THRESHOLD = 16 * SCALE;

  private static final double RATE_PERIOD_NANOS = 25e6;

  /** More draws than a session's thread can make in one period. */
  private static final double MAX_PERIOD_COUNT = 1 << 14;

  private double periodCount;
  private long lastDrawNanos;

  /** Returns a positive priority. */
  public int drawPriority(RandomGenerator random, long nowNanos) {
    periodCount = 1 + periodCount / (1 + (nowNanos - lastDrawNanos) / RATE_PERIOD_NANOS);
    lastDrawNanos = nowNanos;
    double rank = (1 - random.nextDouble()) * periodCount;
    return Math.max(1, (int) (SCALE * StrictMath.log(MAX_PERIOD_COUNT / rank)));
  }
}
