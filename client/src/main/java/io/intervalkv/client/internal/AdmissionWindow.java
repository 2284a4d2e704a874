package io.intervalkv.client.internal;

import java.util.concurrent.TimeUnit;

/**
 * The number of attempts that a session may run at a time on congested endpoints.
 *
 * <p>A permit expires after one to two generations. So attempts that wait for a hot key, a stalled
 * node or application code cannot exhaust the window, and an abandoned attempt leaks nothing.
 */
final class AdmissionWindow {
  static final int MIN_SIZE = 4;
  private static final double MAX_SIZE = 1_000_000;
  private static final long GENERATION_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final double MIN_DECREASE_FACTOR = 0.25;
  private static final double MAX_DECREASE_FACTOR = 0.85;
  private static final double GROWTH_PER_ATTEMPT = 0.1;

  /**
   * The window holds at least the attempts that finish in this time. A delay that does not depend
   * on the load, such as that of a slow sync, therefore lowers the throughput only if it is longer.
   */
  private static final double TOLERATED_DURATION_NANOS = 100e6;

  private static final double RATE_TIME_CONSTANT_NANOS = 400e6;

  private double size = MAX_SIZE;

  /** The finished attempts, each weighted by its age at {@link #lastReleaseNanos}. */
  private double recentReleaseCount;

  private long lastReleaseNanos;
  private boolean isAtLowerBound;
  private long lastDecreaseNanos;
  private long generation;
  private int currentCount;
  private int previousCount;
  private long unreleasedCount;

  int getRunningCount(long nowNanos) {
    advanceGeneration(nowNanos);
    return currentCount + previousCount;
  }

  /** Includes the expired permits. */
  long getUnreleasedCount() {
    return unreleasedCount;
  }

  boolean hasCapacity(long nowNanos) {
    return getRunningCount(nowNanos) < (int) size;
  }

  /** Returns the argument for {@link #releasePermit}. Succeeds even without capacity. */
  long acquirePermit(long nowNanos) {
    advanceGeneration(nowNanos);
    currentCount++;
    unreleasedCount++;
    return generation;
  }

  void releasePermit(long permitGeneration, long nowNanos) {
    recentReleaseCount = getRecentReleaseCount(nowNanos) + 1;
    lastReleaseNanos = nowNanos;
    unreleasedCount--;
    if (permitGeneration == generation) {
      currentCount--;
    } else if (permitGeneration == generation - 1) {
      previousCount--;
    }
    // The additive term makes the windows of competing sessions converge.
    size = Math.min(size + GROWTH_PER_ATTEMPT + 1 / size, MAX_SIZE);
  }

  /**
   * Scales the window so that, by Little's law, the latency falls to {@code targetNanos}.
   *
   * @return false if the recent throughput has prevented that
   */
  boolean decreaseSize(long latencyNanos, long targetNanos, long nowNanos) {
    if (nowNanos - latencyNanos < lastDecreaseNanos) {
      return !isAtLowerBound; // The measured requests were sent before the last decrease.
    }
    lastDecreaseNanos = nowNanos;
    double factor =
        Math.min(
            Math.max((double) targetNanos / latencyNanos, MIN_DECREASE_FACTOR),
            MAX_DECREASE_FACTOR);
    double scaledSize = Math.min(size, getRunningCount(nowNanos)) * factor;
    double toleratedSize =
        getRecentReleaseCount(nowNanos) * TOLERATED_DURATION_NANOS / RATE_TIME_CONSTANT_NANOS;
    isAtLowerBound = scaledSize < toleratedSize && toleratedSize > MIN_SIZE;
    size = Math.max(Math.max(scaledSize, toleratedSize), MIN_SIZE);
    return !isAtLowerBound;
  }

  private double getRecentReleaseCount(long nowNanos) {
    return recentReleaseCount
        * StrictMath.exp((lastReleaseNanos - nowNanos) / RATE_TIME_CONSTANT_NANOS);
  }

  private void advanceGeneration(long nowNanos) {
    long newGeneration = nowNanos / GENERATION_NANOS;
    if (newGeneration != generation) {
      previousCount = newGeneration == generation + 1 ? currentCount : 0;
      currentCount = 0;
      generation = newGeneration;
    }
  }
}
