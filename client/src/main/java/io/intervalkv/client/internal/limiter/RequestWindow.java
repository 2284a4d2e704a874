package io.intervalkv.client.internal.limiter;

import io.intervalkv.protocol.flow.SaturationDetector;
import io.intervalkv.protocol.runtime.EventLoop;
import io.intervalkv.protocol.runtime.FlowControlSettings;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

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

  private static final int MIN_SHORT_TIMEOUT_REQUEST_COUNT = 384;
  private static final int MIN_LATENCIES_PER_TIMEOUT = 7;

  private final EventLoop loop;
  private final LongSupplier requestLatency;

  /** The first delay of any length counts as a stall, because a session has no CPU clock. */
  private final SaturationDetector detector =
      new SaturationDetector(SETTINGS.loopDelayNanos(), /* stepDurationNanos= */ 1);

  private double maxRequestCount = UNBOUNDED;

  /** Applies to attempts with a short timeout. It grows while the latency fits that timeout. */
  private int maxShortTimeoutRequestCount = MIN_SHORT_TIMEOUT_REQUEST_COUNT;

  private long previousDelayNanos;
  private int previousPeakCount;
  private long deferralNanos;
  private boolean isTimerPending;
  private int attemptsSinceTimer;

  // The present sample.
  private long sampleStartNanos;
  private long delayNanos;
  private int peakRequestCount;
  private long deferredShortTimeoutNanos;

  RequestWindow(EventLoop loop, LongSupplier requestLatency) {
    this.loop = loop;
    this.requestLatency = requestLatency;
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
    if (requestCount >= maxRequestCount) {
      deferralNanos = nowNanos;
      return false;
    }
    if (timeoutNanos < MAX_SHORT_TIMEOUT_NANOS && requestCount >= maxShortTimeoutRequestCount) {
      deferredShortTimeoutNanos = timeoutNanos;
      return false;
    }
    return true;
  }

  /** Returns whether the session's own loop limits its attempts. */
  public boolean isBounded() {
    return maxRequestCount != UNBOUNDED;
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
      updateShortTimeoutBound();
      previousDelayNanos = delayNanos;
      previousPeakCount = peakRequestCount;
      sampleStartNanos = nowNanos;
      delayNanos = 0;
      peakRequestCount = 0;
    }
  }

  private void updateBound(long nowNanos) {
    detector.addSample(delayNanos, /* stallNanos= */ 0, nowNanos - sampleStartNanos);
    double ratio = (double) Math.min(delayNanos, previousDelayNanos) / TARGET_NANOS;
    boolean isLimiting = deferralNanos >= sampleStartNanos;
    if (ratio > 1 && (isLimiting || detector.hasGrown() || detector.isStanding())) {
      double factor = Math.max(0.5, 1 / Math.sqrt(ratio));
      maxRequestCount = Math.max(1, factor * (isBounded() ? maxRequestCount : Math.max(peakRequestCount, previousPeakCount)));
      deferralNanos = nowNanos;
    } else if (nowNanos - deferralNanos > MAX_UNUSED_NANOS) {
      maxRequestCount = UNBOUNDED;
    } else if (isLimiting && delayNanos < TARGET_NANOS) {
      maxRequestCount += Math.max(2, maxRequestCount / 2) * (TARGET_NANOS - delayNanos) / TARGET_NANOS;
    }
  }

  private void updateShortTimeoutBound() {
    if (deferredShortTimeoutNanos > 0) {
      boolean isFast =
          MIN_LATENCIES_PER_TIMEOUT * requestLatency.getAsLong() < deferredShortTimeoutNanos;
      int change = maxShortTimeoutRequestCount / (isFast ? 8 : -4);
      maxShortTimeoutRequestCount =
          Math.max(MIN_SHORT_TIMEOUT_REQUEST_COUNT, maxShortTimeoutRequestCount + change);
      deferredShortTimeoutNanos = 0;
    }
  }
}
