package io.intervalkv.client.internal.limiter;

import io.intervalkv.protocol.flow.ProvenRate;
import io.intervalkv.protocol.flow.SaturationDetector;
import io.intervalkv.protocol.runtime.FlowControlSettings;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Bounds the running calls of a session while its loop or its machine is saturated, which no node
 * can measure. The bound follows a {@link DelayProbe}. Unlike a rate, it slows the session down
 * before any measurement, so it also works for hundreds of sessions with few calls each. Confined
 * to the loop, apart from {@link #isOpen} and {@link #isBounded}.
 */
public final class CallWindow {
  private static final FlowControlSettings SETTINGS = FlowControlSettings.DEFAULT;
  private static final double UNBOUNDED = Double.POSITIVE_INFINITY;
  private static final long TARGET_NANOS = 3 * SETTINGS.loopDelayNanos();

  /** Replies arrive in batches, so a sample is the highest delay of several probes. */
  private static final long SAMPLE_NANOS = 3 * SETTINGS.sampleIntervalNanos();

  /** A bound that has delayed nothing for this long ends. */
  private static final long MAX_UNUSED_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A shorter timeout expires before a threshold can drain the backlog of a sudden overload. */
  private static final long MAX_SHORT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private static final int INITIAL_SHORT_TIMEOUT_CALL_COUNT = 96;

  /** A session with this many running calls probes continuously. */
  private static final int BUSY_CALL_COUNT = 24;

  private final DelayProbe probe;
  private final IntSupplier runningCallCounter;
  private final ProvenRate provenRate = new ProvenRate();

  /** The first delay of any length counts as a stall, because a session has no CPU clock. */
  private final SaturationDetector detector =
      new SaturationDetector(SETTINGS.loopDelayNanos(), /* stepDurationNanos= */ 1);

  private volatile double maxCallCount = UNBOUNDED;

  /** Applies to calls with a short timeout. It grows until their commits have little time. */
  private volatile int maxShortTimeoutCallCount = INITIAL_SHORT_TIMEOUT_CALL_COUNT;

  private long previousDelayNanos;
  private int previousPeakCount;
  private long waitNanos = Long.MIN_VALUE;
  private long shortTimeoutWaitNanos = Long.MIN_VALUE;
  private int attemptsSinceProbe;

  // The present sample.
  private long sampleStartNanos;
  private int attemptCount;
  private int peakCallCount;
  private int lateCommitCount;
  private boolean hasTightCommit;

  CallWindow(DelayProbe probe, IntSupplier runningCallCounter, long nowNanos) {
    this.probe = probe;
    this.runningCallCounter = runningCallCounter;
    sampleStartNanos = nowNanos;
  }

  /** Returns whether one more call may run. */
  boolean isOpen(long timeoutNanos) {
    double maxCount =
        timeoutNanos < MAX_SHORT_TIMEOUT_NANOS
            ? Math.min(maxCallCount, maxShortTimeoutCallCount)
            : maxCallCount;
    return maxCount == UNBOUNDED || runningCallCounter.getAsInt() < maxCount;
  }

  /** Like {@link #isOpen}, for a call that otherwise waits. */
  boolean checkOpen(long timeoutNanos, long nowNanos) {
    if (isOpen(timeoutNanos)) {
      return true;
    }
    if (isOpen(Long.MAX_VALUE)) {
      shortTimeoutWaitNanos = nowNanos;
    } else {
      waitNanos = nowNanos;
    }
    updateSample(nowNanos, /* isProbeDue= */ true);
    return false;
  }

  /** Returns whether the session's own CPU limits its calls. */
  public boolean isBounded() {
    return maxCallCount != UNBOUNDED;
  }

  /** Returns whether either bound has recently delayed a call. */
  public boolean isLimiting(long nowNanos) {
    return isBounded() || shortTimeoutWaitNanos > nowNanos - MAX_UNUSED_NANOS;
  }

  /** Reports an admitted attempt. */
  public void recordAttempt(long nowNanos) {
    attemptCount++;
    // A probe costs a wake-up, so a session with few calls starts one only now and then.
    updateSample(
        nowNanos,
        ++attemptsSinceProbe >= SETTINGS.minRequestCount()
            || isBounded()
            || previousDelayNanos > TARGET_NANOS);
  }

  /**
   * Reports an admitted attempt with little time for its commit.
   *
   * @param isLate whether an overload has left it too little
   */
  public void recordTightCommit(boolean isLate) {
    hasTightCommit = true;
    lateCommitCount += isLate ? 1 : 0;
  }

  private void updateSample(long nowNanos, boolean isProbeDue) {
    peakCallCount = Math.max(peakCallCount, runningCallCounter.getAsInt());
    long delayNanos =
        nowNanos - sampleStartNanos < SAMPLE_NANOS ? -1 : probe.takeDelayNanos(nowNanos);
    if (isProbeDue) {
      attemptsSinceProbe = 0;
      probe.startProbe(nowNanos, this::handleTimer);
    }
    if (delayNanos >= 0) {
      updateBound(delayNanos, nowNanos);
      updateShortTimeoutBound();
      previousDelayNanos = delayNanos;
      previousPeakCount = peakCallCount;
      sampleStartNanos = nowNanos;
      attemptCount = 0;
      peakCallCount = 0;
    }
  }

  private void handleTimer(long nowNanos) {
    updateSample(nowNanos, attemptCount > 0 && peakCallCount >= BUSY_CALL_COUNT);
  }

  private void updateBound(long delayNanos, long nowNanos) {
    long intervalNanos = nowNanos - sampleStartNanos;
    detector.addSample(delayNanos, /* stallNanos= */ 0, intervalNanos);
    provenRate.addSample(attemptCount, intervalNanos, delayNanos <= TARGET_NANOS && !isBounded());
    double ratio = (double) Math.min(delayNanos, previousDelayNanos) / TARGET_NANOS;
    boolean isLimiting = waitNanos >= sampleStartNanos;
    boolean isSaturated = (detector.hasGrown() && provenRate.isExceeded()) || detector.isStanding();
    if (ratio > 1 && (isLimiting || isSaturated)) {
      double callCount = Math.min(maxCallCount, Math.max(peakCallCount, previousPeakCount));
      maxCallCount = Math.max(1, Math.max(0.5, 1 / Math.sqrt(ratio)) * callCount);
      waitNanos = nowNanos;
    } else if (waitNanos < nowNanos - MAX_UNUSED_NANOS) {
      maxCallCount = UNBOUNDED;
    } else if (isLimiting && delayNanos < TARGET_NANOS) {
      maxCallCount = maxCallCount * (1.5 - 0.5 * delayNanos / TARGET_NANOS);
    }
  }

  private void updateShortTimeoutBound() {
    int callCount = maxShortTimeoutCallCount;
    if (lateCommitCount > 0) {
      // A single commit is also late if it has waited for a key.
      maxShortTimeoutCallCount =
          Math.max(BUSY_CALL_COUNT, callCount - Math.min(lateCommitCount, callCount / 4));
    } else if (!hasTightCommit && shortTimeoutWaitNanos >= sampleStartNanos) {
      maxShortTimeoutCallCount = callCount + callCount / 16;
    }
    lateCommitCount = 0;
    hasTightCommit = false;
  }
}
