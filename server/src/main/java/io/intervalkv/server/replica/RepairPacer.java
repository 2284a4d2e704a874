package io.intervalkv.server.replica;

import java.util.concurrent.TimeUnit;

/**
 * Limits the rate at which one loop copies data: to each receiver, to all of them, and from all
 * sources. Confined to that loop.
 */
public final class RepairPacer {
  /** Unused time up to this much still counts, because only ticks resume a paced stream. */
  private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A rate that its users share in the order of their reservations. */
  final class Limit {
    private final int streamCount;
    private long endNanos = Long.MIN_VALUE;

    private Limit(int streamCount) {
      this.streamCount = streamCount;
    }

    /** Accounts for {@code sizeBytes}, and returns the time at which the caller may continue. */
    long reserveBytes(long sizeBytes, long nowNanos) {
      endNanos =
          Math.max(endNanos, nowNanos - MAX_CREDIT_NANOS)
              + (long) (sizeBytes * 1e9 / bytesPerSecond / streamCount);
      return endNanos;
    }
  }

  private final long bytesPerSecond;
  private final Limit sendLimit;
  private final Limit receiveLimit;

  /**
   * @param bytesPerSecond the rate of one stream
   */
  public RepairPacer(RepairSettings settings, long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
    this.sendLimit = new Limit(settings.fullRateCount());
    this.receiveLimit = new Limit(settings.fullRateCount());
  }

  Limit createStreamLimit() {
    return new Limit(1);
  }

  Limit getSendLimit() {
    return sendLimit;
  }

  Limit getReceiveLimit() {
    return receiveLimit;
  }
}
