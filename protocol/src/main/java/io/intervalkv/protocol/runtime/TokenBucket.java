package io.intervalkv.protocol.runtime;

import java.time.Duration;

/** Admits a burst of events, and then one for each interval. Not thread-safe. */
public final class TokenBucket {
  private final long intervalNanos;
  private final long burstNanos;

  /** The time at which the bucket is full again. */
  private long fullAtNanos = Long.MIN_VALUE;

  public TokenBucket(Duration interval, int burstCount) {
    this.intervalNanos = interval.toNanos();
    this.burstNanos = burstCount * intervalNanos;
  }

  public boolean tryAcquireToken(long nowNanos) {
    long newFullAtNanos = Math.max(fullAtNanos, nowNanos) + intervalNanos;
    if (newFullAtNanos - nowNanos > burstNanos) {
      return false;
    }
    fullAtNanos = newFullAtNanos;
    return true;
  }
}
