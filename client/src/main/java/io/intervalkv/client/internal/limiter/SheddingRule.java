package io.intervalkv.client.internal.limiter;

import io.intervalkv.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Decides whether the excess of an overload waits or is refused. Waiting slows down a fixed
 * concurrency and spreads a finite burst, and the count of their open calls rises only in one step.
 * If it keeps rising, waiting only adds latency. Confined to the loop, except {@link #isShedding}.
 */
public final class SheddingRule {
  /** One step can span two periods. */
  private static final int MIN_RISING_PERIOD_COUNT = 3;

  private static final long MAX_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final int MIN_PERIODS_PER_TIMEOUT = 8;
  private static final int MIN_RISE_DIVISOR = 16;

  /** More calls lengthen the pauses of the collector, so their periods are shorter. */
  private static final int LARGE_CALL_COUNT = 2048;

  /** A backlog that delays no call by this many periods costs less than its refusal. */
  private static final int MIN_WAIT_PERIOD_COUNT = 2;

  /** A wait below this fraction of a period is neither a sign of an overload nor shed. */
  private static final int SHORT_WAIT_DIVISOR = 4;

  /** A pause of the process, or a few admissions in a row, do not end an overload. */
  private static final long MAX_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private final IntSupplier openCallCounter;
  private long periodNanos;
  private long periodStartNanos;
  private int periodStartCallCount;
  private int expiredCount;
  private int risingPeriodCount;
  private boolean hasLocalWait;
  private boolean hasLongWait;
  private long overloadEndNanos;
  private volatile long sheddingEndNanos;

  SheddingRule(EventLoop loop, IntSupplier openCallCounter) {
    this.loop = loop;
    this.openCallCounter = openCallCounter;
  }

  public boolean isShedding() {
    long endNanos = sheddingEndNanos;
    return endNanos != 0 && loop.getMonotonicNanos() < endNanos;
  }

  /**
   * Reports that a call is still not admitted after {@code waitNanos}, and returns whether to
   * refuse it.
   *
   * @param isLocal whether the session's own loop is saturated
   */
  public boolean shouldRefuse(long timeoutNanos, long waitNanos, boolean isLocal) {
    if (waitNanos < computePeriodNanos(timeoutNanos) / SHORT_WAIT_DIVISOR) {
      return false;
    }
    long nowNanos = loop.getMonotonicNanos();
    recordWait(timeoutNanos, waitNanos, isLocal, nowNanos >= overloadEndNanos);
    boolean isShedding = isShedding();
    overloadEndNanos = nowNanos + (isShedding ? MAX_GAP_NANOS : MAX_PERIOD_NANOS);
    return isShedding;
  }

  /**
   * Reports that the loop has left calls in the {@link StartQueue}.
   *
   * @param isContinued whether it also did so in its previous iteration
   */
  void recordStartBacklog(long timeoutNanos, boolean isContinued) {
    long nowNanos = loop.getMonotonicNanos();
    recordWait(
        timeoutNanos,
        /* waitNanos= */ timeoutNanos,
        /* isLocal= */ true,
        !isContinued && nowNanos >= overloadEndNanos);
  }

  /** Reports the refusal of a call that waited too long. It would otherwise still be open. */
  public void recordExpiry() {
    expiredCount++;
    hasLongWait = true;
  }

  /** Reports that the {@link StartQueue} is empty. */
  void finishStartBacklog() {
    sheddingEndNanos = Math.min(sheddingEndNanos, overloadEndNanos);
  }

  private static long computePeriodNanos(long timeoutNanos) {
    return Math.min(MAX_PERIOD_NANOS, timeoutNanos / MIN_PERIODS_PER_TIMEOUT);
  }

  private void recordWait(
      long timeoutNanos, long waitNanos, boolean isLocal, boolean isNewOverload) {
    long nowNanos = loop.getMonotonicNanos();
    long callPeriodNanos = computePeriodNanos(timeoutNanos);
    periodNanos = isNewOverload ? callPeriodNanos : Math.max(periodNanos, callPeriodNanos);
    hasLocalWait = isLocal || (hasLocalWait && !isNewOverload);
    int callCount = openCallCounter.getAsInt();
    // A saturated loop also slows the thread that submits a finite burst, which then takes longer.
    boolean isUrgent = callCount > LARGE_CALL_COUNT && !hasLocalWait;
    long lengthNanos = periodNanos / (isUrgent ? 4 : 1);
    hasLongWait =
        waitNanos >= MIN_WAIT_PERIOD_COUNT * lengthNanos || (hasLongWait && !isNewOverload);
    if (isNewOverload || nowNanos - periodStartNanos >= lengthNanos) {
      boolean hasRisen =
          callCount + expiredCount
              > periodStartCallCount + 1 + periodStartCallCount / MIN_RISE_DIVISOR;
      risingPeriodCount = hasRisen && !isNewOverload ? risingPeriodCount + 1 : 0;
      periodStartCallCount = callCount;
      expiredCount = 0;
      periodStartNanos = nowNanos;
    }
    if (isShedding() || (risingPeriodCount >= MIN_RISING_PERIOD_COUNT && hasLongWait)) {
      sheddingEndNanos = nowNanos + MAX_GAP_NANOS;
    }
  }
}
