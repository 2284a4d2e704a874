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
   * Reports that a call was not admitted.
   *
   * @param isLocal whether the session's own loop is saturated
   */
  public void recordDeferral(long timeoutNanos, boolean isLocal) {
    long nowNanos = loop.getMonotonicNanos();
    recordWait(timeoutNanos, nowNanos, isLocal, nowNanos >= overloadEndNanos);
    overloadEndNanos = nowNanos + (isShedding() ? MAX_GAP_NANOS : MAX_PERIOD_NANOS);
  }

  /**
   * Reports that the loop has left calls in the {@link StartQueue}.
   *
   * @param isContinued whether it also did so in its previous iteration
   */
  void recordStartBacklog(long timeoutNanos, boolean isContinued) {
    long nowNanos = loop.getMonotonicNanos();
    recordWait(timeoutNanos, nowNanos, /* isLocal= */ true, !isContinued && nowNanos >= overloadEndNanos);
  }

  /** Reports the refusal of a call that waited too long. It would otherwise still be open. */
  public void recordExpiry() {
    expiredCount++;
  }

  /** Reports that the {@link StartQueue} is empty. */
  void finishStartBacklog() {
    sheddingEndNanos = Math.min(sheddingEndNanos, overloadEndNanos);
  }

  private void recordWait(long timeoutNanos, long nowNanos, boolean isLocal, boolean isNewOverload) {
    long callPeriodNanos = Math.min(MAX_PERIOD_NANOS, timeoutNanos / MIN_PERIODS_PER_TIMEOUT);
    periodNanos = isNewOverload ? callPeriodNanos : Math.max(periodNanos, callPeriodNanos);
    hasLocalWait = isLocal || (hasLocalWait && !isNewOverload);
    int callCount = openCallCounter.getAsInt();
    // A saturated loop also slows the thread that submits a finite burst, which then takes longer.
    boolean isUrgent = callCount > LARGE_CALL_COUNT && !hasLocalWait;
    if (isNewOverload || nowNanos - periodStartNanos >= periodNanos / (isUrgent ? 4 : 1)) {
      boolean hasRisen =
          callCount + expiredCount > periodStartCallCount + 1 + periodStartCallCount / MIN_RISE_DIVISOR;
      risingPeriodCount = hasRisen && !isNewOverload ? risingPeriodCount + 1 : 0;
      periodStartCallCount = callCount;
      expiredCount = 0;
      periodStartNanos = nowNanos;
    }
    if (risingPeriodCount >= MIN_RISING_PERIOD_COUNT || isShedding()) {
      sheddingEndNanos = nowNanos + MAX_GAP_NANOS;
    }
  }
}
