package io.intervalkv.server.replica;

import java.util.concurrent.TimeUnit;

/**
 * Limits the rate at which one loop copies data: to each receiver, to all of them, and from all
 * sources. The rates fall while the loop delays its requests. Confined to that loop.
 */
public final class RepairPacer {
  /** Unused time up to this much still counts, because only ticks resume a paced stream. */
  private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Above this delay of a loop, the rates fall with its square. See journal/repair-in-place.md. */
  private static final double TOLERATED_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A shard without its third replica is a risk too, so no delay stops its repair. */
  private static final double MAX_SLOWDOWN = 8;

  /** A rate that its users share in the order of their reservations. */
  final class Limit {
    private final int streamCount;
    private long endNanos = Long.MIN_VALUE;

    private Limit(int streamCount) {
      this.streamCount = streamCount;
    }

    /** Accounts for {@code sizeBytes}, and returns the time at which the caller may continue. */
    long reserveBytes(long sizeBytes, long nowNanos) {
      return reserveBytes(sizeBytes, 0, nowNanos);
    }

    /** Also considers the delay of a receiver that cannot pace itself. */
    long reserveBytes(long sizeBytes, long receiverDelayNanos, long nowNanos) {
      double delayRatio = Math.max(localDelayNanos, receiverDelayNanos) / TOLERATED_DELAY_NANOS;
      double slowdown = Math.clamp(delayRatio * delayRatio, 1, MAX_SLOWDOWN);
      endNanos =
          Math.max(endNanos, nowNanos - MAX_CREDIT_NANOS)
              + (long) (slowdown * sizeBytes * 1e9 / bytesPerSecond / streamCount);
      return endNanos;
    }
  }

  private final long bytesPerSecond;
  private final Limit sendLimit;
  private final Limit receiveLimit;
  private long localDelayNanos;

  /**
   * @param bytesPerSecond the rate of one stream
   */
  public RepairPacer(RepairSettings settings, long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
    this.sendLimit = new Limit(settings.fullRateCount());
    this.receiveLimit = new Limit(settings.fullRateCount());
  }

  /** Sets the recent delay that the loop's disk or thread adds to a request. */
  public void recordDelay(long delayNanos, boolean isOverloaded) {
    localDelayNanos = isOverloaded ? Long.MAX_VALUE : delayNanos;
  }

  /**
   * Accounts for log entries that reduce a member's lag, and returns the delay of the next ones.
   */
  long paceCatchUp(Limit streamLimit, long sizeBytes, long receiverDelayNanos, long nowNanos) {
    long endNanos =
        Math.max(
            streamLimit.reserveBytes(sizeBytes, receiverDelayNanos, nowNanos),
            sendLimit.reserveBytes(sizeBytes, nowNanos));
    return Math.max(0, endNanos - nowNanos);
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
