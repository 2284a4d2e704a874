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

  private double size = MAX_SIZE;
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

  void releasePermit(long permitGeneration) {
    unreleasedCount--;
    if (permitGeneration == generation) {
      currentCount--;
    } else if (permitGeneration == generation - 1) {
      previousCount--;
    }
    // The additive term makes the windows of competing sessions converge.
    size = Math.min(size + GROWTH_PER_ATTEMPT + 1 / size, MAX_SIZE);
  }

  /** Scales the window so that, by Little's law, the latency falls to {@code targetNanos}. */
  void decreaseSize(long latencyNanos, long targetNanos, long nowNanos) {
    if (nowNanos - latencyNanos < lastDecreaseNanos) {
      return; // The measured requests were sent before the last decrease.
    }
    lastDecreaseNanos = nowNanos;
    double factor =
        Math.min(
            Math.max((double) targetNanos / latencyNanos, MIN_DECREASE_FACTOR),
            MAX_DECREASE_FACTOR);
    size = Math.max(Math.min(size, getRunningCount(nowNanos)) * factor, MIN_SIZE);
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
