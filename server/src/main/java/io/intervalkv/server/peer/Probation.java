package io.intervalkv.server.peer;

import java.time.Duration;

/**
 * The time that must pass after a failure before another attempt. It doubles, up to a limit, each
 * time that an attempt is soon followed by a failure.
 */
public final class Probation {
  private static final int MAX_FACTOR = 32;

  private final long minNanos;
  private long durationNanos;
  private long endNanos = Long.MIN_VALUE;
  private long minEndNanos = Long.MIN_VALUE;
  private long outageEndNanos = Long.MIN_VALUE;
  private long resetNanos = Long.MIN_VALUE;
  private boolean hasAttempt;

  public Probation(Duration minDuration) {
    minNanos = minDuration.toNanos();
    durationNanos = minNanos;
  }

  public void recordAttempt(long nowNanos) {
    hasAttempt = true;
    resetNanos = nowNanos + MAX_FACTOR * minNanos;
  }

  public void recordFailure(long nowNanos) {
    if (nowNanos >= resetNanos) {
      durationNanos = minNanos;
    } else if (hasAttempt) {
      durationNanos = Math.min(2 * durationNanos, MAX_FACTOR * minNanos);
    }
    hasAttempt = false;
    endNanos = nowNanos + durationNanos;
    minEndNanos = nowNanos + minNanos;
  }

  /** Records a failure that no load explains. */
  public void recordOutage(long nowNanos) {
    recordFailure(nowNanos);
    outageEndNanos = endNanos;
  }

  /** Like {@link #hasEnded}, but only for the failures of {@link #recordOutage}. */
  public boolean hasEndedForOutages(long nowNanos) {
    return nowNanos >= outageEndNanos;
  }

  /** Like {@link #hasEnded}, but without the extension for repeated failures. */
  public boolean hasMinimumEnded(long nowNanos) {
    return nowNanos >= minEndNanos;
  }

  public boolean hasEnded(long nowNanos) {
    return nowNanos >= endNanos;
  }
}
