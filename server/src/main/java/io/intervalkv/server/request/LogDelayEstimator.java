package io.intervalkv.server.request;

import io.intervalkv.protocol.runtime.FlowControlSettings;
import java.util.Arrays;

/** Estimates for how long the requests of one loop queue for disks, links and followers. */
final class LogDelayEstimator {
  /** The median of this many latencies ignores single waits for keys. */
  private static final int SAMPLE_COUNT = 15;

  private static final double RATE_PERIOD_NANOS = 100e6;

  /** Throttling shows in the latency after this many times that latency. */
  private static final int STEADY_LATENCY_COUNT = 3;

  private final long[] latencySamples = new long[SAMPLE_COUNT];
  private int nextSampleIndex;
  private long nanosSinceSample;

  /** The part of {@link #nanosSinceSample} for which prepares have been pending without a gap. */
  private long pendingNanos;

  private int previousRunningCount;
  private double repliesPerNanosecond;

  /** The latency of a prepare that waits behind no other: round trips, pacing and syncs. */
  private long unloadedLatencyNanos;

  // The period of throttling in which the latency has not changed.
  private long steadyNanos;
  private long steadyLatencyNanos;
  private int maxSteadyRunningCount;

  /** Reports the time from the arrival of a small prepare to its vote. */
  void addLatency(long latencyNanos) {
    if (unloadedLatencyNanos == 0) {
      unloadedLatencyNanos = latencyNanos;
      Arrays.fill(latencySamples, latencyNanos);
    }
    latencySamples[nextSampleIndex] = latencyNanos;
    nextSampleIndex = (nextSampleIndex + 1) % SAMPLE_COUNT;
    nanosSinceSample = 0;
    pendingNanos = 0;
  }

  /** Ends a period, and returns the delay, which may be negative. */
  long finishPeriod(
      long elapsedNanos,
      int admittedCount,
      int runningCount,
      boolean hasPendingPrepare,
      boolean isThrottling) {
    long[] sortedSamples = latencySamples.clone();
    Arrays.sort(sortedSamples);
    long medianNanos = sortedSamples[SAMPLE_COUNT / 2];
    int replyCount = Math.max(0, admittedCount + previousRunningCount - runningCount);
    previousRunningCount = runningCount;
    repliesPerNanosecond =
        (repliesPerNanosecond * RATE_PERIOD_NANOS + replyCount)
            / (RATE_PERIOD_NANOS + elapsedNanos);
    unloadedLatencyNanos = Math.min(unloadedLatencyNanos, medianNanos);

    // Little's law predicts the delay before a reply shows it, but includes waits for hot keys.
    long toleratedNanos = 2 * unloadedLatencyNanos;
    double predictedNanos =
        runningCount / Math.max(repliesPerNanosecond, Double.MIN_NORMAL) - (double) toleratedNanos;
    // Without prepares, the absence of samples shows no delay, and old samples expire.
    pendingNanos = hasPendingPrepare ? pendingNanos : 0;
    boolean isMedianCurrent =
        hasPendingPrepare || nanosSinceSample <= STEADY_LATENCY_COUNT * medianNanos;
    long measuredNanos = Math.max(isMedianCurrent ? medianNanos : 0, pendingNanos) - toleratedNanos;
    raiseUnloadedLatency(elapsedNanos, medianNanos, runningCount, isThrottling);
    nanosSinceSample += elapsedNanos;
    pendingNanos += elapsedNanos;
    return Math.min((long) predictedNanos, 4 * measuredNanos);
  }

  /**
   * A latency that remains when throttling has left a quarter of the running requests is no queue.
   * At half, the peak of a real queue still passed this check.
   */
  private void raiseUnloadedLatency(
      long elapsedNanos, long medianNanos, int runningCount, boolean isThrottling) {
    steadyNanos += elapsedNanos;
    if (!isThrottling
        || Math.abs(medianNanos - steadyLatencyNanos) > steadyLatencyNanos / 4
        || nanosSinceSample > medianNanos) {
      steadyLatencyNanos = medianNanos;
      steadyNanos = 0;
      maxSteadyRunningCount = 0;
    }
    maxSteadyRunningCount = Math.max(maxSteadyRunningCount, runningCount);
    if (steadyNanos > STEADY_LATENCY_COUNT * medianNanos
        && runningCount
            <= maxSteadyRunningCount / 4 + FlowControlSettings.DEFAULT.minRequestCount()) {
      unloadedLatencyNanos = medianNanos;
    }
  }
}
