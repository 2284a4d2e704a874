package io.intervalkv.transport.routing;

import java.util.concurrent.TimeUnit;

/**
 * The number of attempts that a session may run at a time on one endpoint. It is unlimited unless
 * the endpoint was congested lately. See docs/flow-control.md.
 *
 * <p>A permit expires after one to two generations. So attempts that wait for a hot key, a stalled
 * node or application code cannot exhaust the window, and an abandoned attempt leaks nothing.
 */
public final class CongestionWindow {
  public static final int MIN_SIZE = 4;

  /** How long the limit outlasts the last decrease, because throttling hides the queue. */
  private static final long LIMIT_DURATION_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long GENERATION_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final double MIN_DECREASE_FACTOR = 0.25;
  private static final double MAX_DECREASE_FACTOR = 0.85;
  private static final double SATURATED_GROWTH_PER_ATTEMPT = 0.1;
  private static final double UNSATURATED_GROWTH_PER_ATTEMPT = 0.5;

  /** Lets a starving attempt precede newer ones, although its windows are never free together. */
  private static final double STARVATION_SIZE_FACTOR = 1.25;

  private double size;
  private long limitEndNanos;
  private long lastDecreaseNanos;
  private boolean isSaturated;
  private long generation;
  private int currentCount;
  private int previousCount;

  public boolean isLimited(long nowNanos) {
    return nowNanos < limitEndNanos;
  }

  public boolean hasCapacity(boolean isStarving, long nowNanos) {
    return !isLimited(nowNanos)
        || getRunningCount(nowNanos) < (int) (isStarving ? size * STARVATION_SIZE_FACTOR : size);
  }

  /** Succeeds even without capacity. */
  public void acquirePermit(long nowNanos) {
    advanceGeneration(nowNanos);
    currentCount++;
  }

  /** Releases a permit that was acquired at {@code acquireNanos}. */
  public void releasePermit(long acquireNanos) {
    long permitGeneration = acquireNanos / GENERATION_NANOS;
    if (permitGeneration == generation) {
      currentCount--;
    } else if (permitGeneration == generation - 1) {
      previousCount--;
    }
    // The additive term makes the windows of competing sessions converge.
    size +=
        (isSaturated ? SATURATED_GROWTH_PER_ATTEMPT : UNSATURATED_GROWTH_PER_ATTEMPT)
            + 1 / Math.max(size, MIN_SIZE);
  }

  /** Scales the window so that, by Little's law, the latency falls to {@code targetNanos}. */
  public void decreaseSize(long latencyNanos, long targetNanos, long nowNanos) {
    if (nowNanos - latencyNanos < lastDecreaseNanos) {
      return; // The measured requests were sent before the last decrease.
    }
    lastDecreaseNanos = nowNanos;
    double factor =
        Math.min(
            Math.max((double) targetNanos / latencyNanos, MIN_DECREASE_FACTOR),
            MAX_DECREASE_FACTOR);
    scaleSize(factor, nowNanos);
  }

  /**
   * If the cause was a stall and not load, the attempts of the backlog restore most of the size.
   */
  void decreaseForSilentBacklog(long nowNanos) {
    scaleSize(MIN_DECREASE_FACTOR, nowNanos);
  }

  /** The load moves with a leadership, and would flood the successor before its first reply. */
  void inheritLimit(CongestionWindow predecessor, long nowNanos) {
    if (predecessor.isLimited(nowNanos)) {
      limitSize(predecessor.size + getRunningCount(nowNanos), nowNanos);
    }
  }

  /**
   * Selects slow growth while the endpoint has no idle time or a raised latency, and fast growth
   * otherwise.
   */
  public void setSaturated(boolean isSaturated) {
    this.isSaturated = isSaturated;
  }

  private void scaleSize(double factor, long nowNanos) {
    limitSize(getRunningCount(nowNanos), nowNanos);
    size = Math.max(size * factor, MIN_SIZE);
  }

  private void limitSize(double maxSize, long nowNanos) {
    size = Math.max(isLimited(nowNanos) ? Math.min(size, maxSize) : maxSize, MIN_SIZE);
    limitEndNanos = nowNanos + LIMIT_DURATION_NANOS;
  }

  private int getRunningCount(long nowNanos) {
    advanceGeneration(nowNanos);
    return currentCount + previousCount;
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
