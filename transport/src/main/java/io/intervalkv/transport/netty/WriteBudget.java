package io.intervalkv.transport.netty;

import java.util.concurrent.TimeUnit;

/**
 * Bounds the packets of a node's own requests, such as resolutions and forwarded decisions. They
 * are rare, and are then written at once. In a congested cluster they become frequent, and would
 * congest it further, so they then wait for others to the same node. Thread-safe.
 */
final class WriteBudget {
  /** 2,000 writes a second. */
  static final long NANOS_PER_WRITE = TimeUnit.MICROSECONDS.toNanos(500);

  static final int BURST_WRITE_COUNT = 64;
  static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long BURST_NANOS = BURST_WRITE_COUNT * NANOS_PER_WRITE;

  /** The time at which the budget has covered all writes so far. */
  private long paidNanos;

  /** Returns for how long a further write must wait. */
  synchronized long computeDelayNanos(long nowNanos) {
    return Math.max(0, paidNanos - nowNanos - BURST_NANOS);
  }

  /** Counts a write that is done or scheduled now. */
  synchronized void addWrite(long nowNanos) {
    paidNanos =
        Math.min(
            Math.max(paidNanos, nowNanos) + NANOS_PER_WRITE,
            nowNanos + BURST_NANOS + MAX_DELAY_NANOS);
  }
}
