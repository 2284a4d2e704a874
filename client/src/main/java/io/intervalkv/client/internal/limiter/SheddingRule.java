package io.intervalkv.client.internal.limiter;

import io.intervalkv.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Decides whether the excess of an overload waits or is refused. Waiting slows down a fixed
 * concurrency and spreads a finite burst, and the count of their open calls rises only in one step.
 * If it keeps rising, waiting only adds latency. Confined to the loop, except {@link #isShedding},
 * {@link #recordRefusal} and {@link #recordFullQueue}.
 */
public final class SheddingRule {
  /** One step can span two periods. As many periods in a row without a rise cancel the count. */
  private static final int MIN_RISING_PERIOD_COUNT = 3;

  private static final long MAX_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(310);
  private static final int MIN_PERIODS_PER_TIMEOUT = 8;
  private static final int MIN_RISE_DIVISOR = 16;

  /** More calls lengthen the pauses of the collector, so their periods are shorter. */
  private static final int LARGE_CALL_COUNT = 2048;

  /** A backlog that delays no call by this many periods costs less than its refusal. */
  private static final int MIN_WAIT_PERIOD_COUNT = 2;

  /** A call that is no excess is refused only after this many periods. */
  private static final int MAX_WAIT_PERIOD_COUNT = 3;

  /** A wait below this fraction of a period is neither a sign of an overload nor shed. */
  private static final int SHORT_WAIT_DIVISOR = 4;

  /** A pause of the process, or a few admissions in a row, do not end an overload. */
  private static final long MAX_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private final LoadMeter load;
  private final IntSupplier openCallCounter;
  private long periodNanos;
  private long periodStartNanos;
  private int peakCallCount;
  private int flatPeriodCount;
  private int expiredCount;
  private int risingPeriodCount;
  private boolean hasLocalWait;
  private long localWaitNanos;
  private boolean hasLongWait;
  private volatile long overloadEndNanos;
  private volatile long sheddingEndNanos;

  SheddingRule(EventLoop loop, LoadMeter load, IntSupplier openCallCounter) {
    this.loop = loop;
    this.load = load;
    this.openCallCounter = openCallCounter;
  }

  public boolean isShedding() {
    long endNanos = sheddingEndNanos;
    return endNanos != 0 && loop.getMonotonicNanos() < endNanos;
  }

  /**
   * Reports that a call is still not admitted after {@code waitNanos}, and returns whether to
   * refuse it. A refusal at this point is expensive, and a slow leader often recovers in a second.
   *
   * @param isLocal whether the session's loop or its {@link CallWindow} is saturated
   * @param isExcess whether so many calls wait that those with short waits must go too
   */
  boolean shouldRefuse(long timeoutNanos, long waitNanos, boolean isLocal, boolean isExcess) {
    return checkLongWait(timeoutNanos, waitNanos, isLocal)
        && ((isExcess && load.isExcessive() && isShedding()) || isOverdue(timeoutNanos, waitNanos));
  }

  /** Reports a wait like {@link #shouldRefuse}, and returns false if it is too short to count. */
  boolean checkLongWait(long timeoutNanos, long waitNanos, boolean isLocal) {
    if (waitNanos < computePeriodNanos(timeoutNanos) / SHORT_WAIT_DIVISOR) {
      return false;
    }
    long nowNanos = loop.getMonotonicNanos();
    recordWait(timeoutNanos, waitNanos, isLocal, nowNanos >= overloadEndNanos);
    overloadEndNanos = nowNanos + MAX_GAP_NANOS;
    return true;
  }

  /**
   * A saturated loop also slows the thread that submits a finite burst, which then takes longer.
   */
  boolean isUrgent() {
    return openCallCounter.getAsInt() > LARGE_CALL_COUNT && !hasLocalWait;
  }

  /**
   * Reports that the loop has left calls in the {@link StartQueue}.
   *
   * @param isContinued whether it also did so in its previous iteration
   */
  void recordStartBacklog(long timeoutNanos, long waitNanos, boolean isContinued) {
    long nowNanos = loop.getMonotonicNanos();
    recordWait(
        timeoutNanos, waitNanos, /* isLocal= */ true, !isContinued && nowNanos >= overloadEndNanos);
  }

  /** Returns whether the session sheds, and a call that is no excess has waited too long. */
  boolean isOverdue(long timeoutNanos, long waitNanos) {
    long maxWaitNanos =
        load.isExcessive()
            ? MAX_WAIT_PERIOD_COUNT * computePeriodNanos(timeoutNanos)
            : timeoutNanos / 2;
    return waitNanos >= maxWaitNanos && isShedding();
  }

  /** Reports that a new call was refused because enough others wait for their admission. */
  void recordRefusal() {
    long endNanos = loop.getMonotonicNanos() + MAX_GAP_NANOS;
    overloadEndNanos = endNanos;
    sheddingEndNanos = endNanos;
  }

  /**
   * Reports that a new call was refused because the {@link StartQueue} is full. Otherwise a stall
   * of the loop would end the shedding.
   */
  void recordFullQueue() {
    sheddingEndNanos = loop.getMonotonicNanos() + MAX_GAP_NANOS;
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
    load.updateRates(nowNanos);
    long callPeriodNanos = computePeriodNanos(timeoutNanos);
    periodNanos = isNewOverload ? callPeriodNanos : Math.max(periodNanos, callPeriodNanos);
    localWaitNanos = isLocal ? nowNanos : localWaitNanos;
    hasLocalWait =
        isLocal || (hasLocalWait && !isNewOverload && nowNanos - localWaitNanos < periodNanos / 2);
    int callCount = openCallCounter.getAsInt();
    long lengthNanos =
        isUrgent() ? periodNanos / 4 : hasLocalWait ? periodNanos * 2 / 3 : periodNanos;
    hasLongWait =
        waitNanos >= MIN_WAIT_PERIOD_COUNT * lengthNanos || (hasLongWait && !isNewOverload);
    if (isNewOverload || nowNanos - periodStartNanos >= lengthNanos) {
      boolean hasRisen =
          callCount + expiredCount > peakCallCount + 1 + peakCallCount / MIN_RISE_DIVISOR;
      flatPeriodCount = hasRisen ? 0 : flatPeriodCount + 1;
      if (isNewOverload || flatPeriodCount >= MIN_RISING_PERIOD_COUNT) {
        risingPeriodCount = 0;
        peakCallCount = callCount;
      } else if (hasRisen) {
        risingPeriodCount++;
        peakCallCount = callCount;
      }
      expiredCount = 0;
      periodStartNanos = nowNanos;
    }
    if (isShedding() || (risingPeriodCount >= MIN_RISING_PERIOD_COUNT && hasLongWait)) {
      sheddingEndNanos = nowNanos + MAX_GAP_NANOS;
    }
  }
}
