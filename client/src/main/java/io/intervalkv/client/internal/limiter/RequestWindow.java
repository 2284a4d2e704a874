package io.intervalkv.client.internal.limiter;

import io.intervalkv.protocol.flow.ProvenRate;
import io.intervalkv.protocol.flow.SaturationDetector;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.protocol.runtime.FlowControlSettings;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the pending requests of a session while its loop or its machine is saturated, which no
 * node can measure. The bound follows the lateness of a timer. Unlike a rate, it slows the session
 * down before any measurement, so it also works for hundreds of sessions with few calls each.
 * Confined to the loop.
 */
public final class RequestWindow {
  private static final FlowControlSettings SETTINGS = FlowControlSettings.DEFAULT;
  private static final double UNBOUNDED = Double.POSITIVE_INFINITY;
  private static final long TARGET_NANOS = 2 * SETTINGS.loopDelayNanos();

  /** Replies arrive in batches, so a sample is the highest lateness of several timers. */
  private static final long SAMPLE_NANOS = 3 * SETTINGS.sampleIntervalNanos();

  /** A bound that has deferred nothing for this long ends. */
  private static final long MAX_UNUSED_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A shorter timeout expires before a threshold can drain the backlog of a sudden overload. */
  private static final long MAX_SHORT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private static final int INITIAL_SHORT_TIMEOUT_REQUEST_COUNT = 256;
  private static final int MIN_SHORT_TIMEOUT_REQUEST_COUNT = 64;

  private final EventLoop loop;
  private final ProvenRate provenRate = new ProvenRate();

  /** The first delay of any length counts as a stall, because a session has no CPU clock. */
  private final SaturationDetector detector =
      new SaturationDetector(SETTINGS.loopDelayNanos(), /* stepDurationNanos= */ 1);

  private double maxRequestCount = UNBOUNDED;

  /** Applies to attempts with a short timeout. It grows until their commits have little time. */
  private int maxShortTimeoutRequestCount = INITIAL_SHORT_TIMEOUT_REQUEST_COUNT;

  private long previousDelayNanos;
  private int previousPeakCount;
  private long deferralNanos;
  private long shortTimeoutDeferralNanos = Long.MIN_VALUE;
  private boolean isTimerPending;
  private int attemptsSinceTimer;

  // The present sample.
  private long sampleStartNanos;
  private long delayNanos;
  private int attemptCount;
  private int peakRequestCount;
  private boolean hasLateCommit;
  private boolean hasTightCommit;

  RequestWindow(EventLoop loop) {
    this.loop = loop;
    sampleStartNanos = loop.getMonotonicNanos();
  }

  /** Returns whether a new attempt may start beside {@code requestCount} pending requests. */
  public boolean hasCapacity(int requestCount, long timeoutNanos, long nowNanos) {
    peakRequestCount = Math.max(peakRequestCount, requestCount);
    // A timer costs a wake-up, so a session with few calls starts one only now and then.
    if (++attemptsSinceTimer >= SETTINGS.minRequestCount()
        || (nowNanos - sampleStartNanos >= SAMPLE_NANOS
            && (isBounded() || previousDelayNanos > TARGET_NANOS))) {
      startTimer(nowNanos);
    }
    if (!isOpen(requestCount)) {
      deferralNanos = nowNanos;
      return false;
    }
    if (timeoutNanos < MAX_SHORT_TIMEOUT_NANOS && requestCount >= maxShortTimeoutRequestCount) {
      shortTimeoutDeferralNanos = nowNanos;
      return false;
    }
    attemptCount++;
    return true;
  }

  public boolean isOpen(int requestCount) {
    return requestCount < maxRequestCount;
  }

  /** Returns whether the session's own loop limits its attempts. */
  public boolean isBounded() {
    return maxRequestCount != UNBOUNDED;
  }

  /** Returns whether either bound has recently deferred an attempt. */
  public boolean isLimiting(long nowNanos) {
    return isBounded() || shortTimeoutDeferralNanos > nowNanos - MAX_UNUSED_NANOS;
  }

  /**
   * Reports an admitted attempt with little time for its commit.
   *
   * @param isLate whether an overload has left it too little
   */
  public void recordTightCommit(boolean isLate) {
    hasTightCommit = true;
    hasLateCommit |= isLate;
  }

  private void startTimer(long nowNanos) {
    if (!isTimerPending) {
      isTimerPending = true;
      attemptsSinceTimer = 0;
      long intervalNanos = SETTINGS.sampleIntervalNanos() / 2;
      loop.schedule(intervalNanos, () -> handleTimer(nowNanos + intervalNanos));
    }
  }

  private void handleTimer(long dueNanos) {
    long nowNanos = loop.getMonotonicNanos();
    isTimerPending = false;
    delayNanos = Math.max(delayNanos, nowNanos - dueNanos);
    if (peakRequestCount >= SETTINGS.minRequestCount() * SETTINGS.minRequestCount()) {
      startTimer(nowNanos);
    }
    if (nowNanos - sampleStartNanos >= SAMPLE_NANOS) {
      updateBound(nowNanos);
      int change = maxShortTimeoutRequestCount / (hasLateCommit ? -4 : 16);
      if (hasLateCommit || (!hasTightCommit && shortTimeoutDeferralNanos >= sampleStartNanos)) {
        maxShortTimeoutRequestCount =
            Math.max(MIN_SHORT_TIMEOUT_REQUEST_COUNT, maxShortTimeoutRequestCount + change);
      }
      previousDelayNanos = delayNanos;
      previousPeakCount = peakRequestCount;
      sampleStartNanos = nowNanos;
      delayNanos = 0;
      attemptCount = 0;
      peakRequestCount = 0;
      hasLateCommit = false;
      hasTightCommit = false;
    }
  }

  private void updateBound(long nowNanos) {
    long intervalNanos = nowNanos - sampleStartNanos;
    detector.addSample(delayNanos, /* stallNanos= */ 0, intervalNanos);
    provenRate.addSample(attemptCount, intervalNanos, delayNanos <= TARGET_NANOS && !isBounded());
    double ratio = (double) Math.min(delayNanos, previousDelayNanos) / TARGET_NANOS;
    boolean isLimiting = deferralNanos >= sampleStartNanos;
    boolean isSaturated = (detector.hasGrown() && provenRate.isExceeded()) || detector.isStanding();
    if (ratio > 1 && (isLimiting || isSaturated)) {
      double requestCount =
          Math.min(maxRequestCount, Math.max(peakRequestCount, previousPeakCount));
      maxRequestCount = Math.max(1, Math.max(0.5, 1 / Math.sqrt(ratio)) * requestCount);
      deferralNanos = nowNanos;
    } else if (nowNanos - deferralNanos > MAX_UNUSED_NANOS) {
      maxRequestCount = UNBOUNDED;
    } else if (isLimiting && delayNanos < TARGET_NANOS) {
      maxRequestCount +=
          Math.max(2, maxRequestCount / 2) * (TARGET_NANOS - delayNanos) / TARGET_NANOS;
    }
  }
}
