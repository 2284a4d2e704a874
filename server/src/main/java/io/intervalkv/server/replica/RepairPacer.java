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
      return reserveBytes(sizeBytes, /* minSlowdown= */ 1, nowNanos);
    }

    private long reserveBytes(long sizeBytes, double minSlowdown, long nowNanos) {
      double slowdown =
          Math.clamp(Math.max(computeSlowdown(localDelayNanos), minSlowdown), 1, MAX_SLOWDOWN);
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
  private double idleShare = 1;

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

  /** Sets the share of its time, from 0 to 1, in which the loop has recently been busy. */
  public void recordUtilization(double utilization) {
    idleShare = 1 - utilization;
  }

  /**
   * Reserves a read of log entries for a lagging member, and returns the delay before it. A
   * catch-up ends within seconds, before any delay is measured, so the loop's rate falls in advance
   * with the cube of its idle share. See journal/catch-up.md.
   *
   * @param receiverDelayNanos slows the stream too, because its receiver cannot pace itself
   */
  long paceCatchUp(Limit streamLimit, long sizeBytes, long receiverDelayNanos, long nowNanos) {
    long endNanos =
        Math.max(
            streamLimit.reserveBytes(sizeBytes, computeSlowdown(receiverDelayNanos), nowNanos),
            sendLimit.reserveBytes(sizeBytes, 1 / (idleShare * idleShare * idleShare), nowNanos));
    return Math.max(0, endNanos - nowNanos);
  }

  private static double computeSlowdown(long delayNanos) {
    double ratio = Math.max(0, delayNanos) / TOLERATED_DELAY_NANOS;
    return ratio * ratio;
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
