package io.intervalkv.server.request;

import io.intervalkv.protocol.runtime.FlowControlSettings;
import java.util.Arrays;

/** Estimates for how long the requests of one loop queue for disks, links and followers. */
final class LogDelayEstimator {
  /** The median of this many latencies ignores single waits for keys. */
  private static final int SAMPLE_COUNT = 15;

  private static final double RATE_PERIOD_NANOS = 100e6;

  private static final int UNQUEUED_SAMPLE_COUNT = 5;

  /** Without pending prepares, the samples expire after this many times their latency. */
  private static final int EXPIRY_LATENCY_COUNT = 3;

  /** A period that answers a smaller part of the running requests is part of a stall. */
  private static final int STALL_REPLY_DIVISOR = 512;

  private static final long MIN_STALL_NANOS = FlowControlSettings.DEFAULT.logDelayNanos();

  private final long[] latencySamples = new long[SAMPLE_COUNT];
  private int nextSampleIndex;
  private long nanosSinceSample;

  /** The part of {@link #nanosSinceSample} for which prepares have been pending without a gap. */
  private long pendingNanos;

  private long confirmedDelayNanos;
  private long stallNanos;
  private int previousRunningCount;
  private double repliesPerNanosecond;

  /** The lowest median latency, which consists of round trips, pacing and syncs. */
  private long unloadedLatencyNanos;

  /**
   * The latest latencies of prepares that arrived behind hardly any other. If they are high, a link
   * or a disk is slow, and throttling would not lower them.
   */
  private final long[] unqueuedSamples = new long[UNQUEUED_SAMPLE_COUNT];

  private int nextUnqueuedIndex;

  /**
   * Reports the time from the arrival of a small prepare to its vote.
   *
   * @param earlierCount the prepares that were pending at that arrival
   */
  void addLatency(long latencyNanos, int earlierCount) {
    if (earlierCount < FlowControlSettings.DEFAULT.minRequestCount()) {
      unqueuedSamples[nextUnqueuedIndex] = latencyNanos;
      nextUnqueuedIndex = (nextUnqueuedIndex + 1) % UNQUEUED_SAMPLE_COUNT;
    }
    if (unloadedLatencyNanos == 0) {
      unloadedLatencyNanos = latencyNanos;
      Arrays.fill(latencySamples, latencyNanos);
    }
    latencySamples[nextSampleIndex] = latencyNanos;
    nextSampleIndex = (nextSampleIndex + 1) % SAMPLE_COUNT;
    nanosSinceSample = 0;
    pendingNanos = 0;
  }

  /** Like {@link #finishPeriod}, but a log that answers nothing is stalled, and adds no delay. */
  long getConfirmedDelayNanos() {
    return confirmedDelayNanos;
  }

  /**
   * Returns whether the running requests get hardly any reply, or the pending prepares none. The
   * latter takes longer to show, because a prepare may wait for a key.
   */
  boolean isStalled() {
    return stallNanos >= MIN_STALL_NANOS || pendingNanos >= 3 * MIN_STALL_NANOS;
  }

  /** Ends a period, and returns the delay, which may be negative. */
  long finishPeriod(
      long elapsedNanos, int admittedCount, int runningCount, boolean hasPendingPrepare) {
    long medianNanos = computeMedian(latencySamples);
    int replyCount = Math.max(0, admittedCount + previousRunningCount - runningCount);
    stallNanos =
        (long) replyCount * STALL_REPLY_DIVISOR < previousRunningCount
            ? stallNanos + elapsedNanos
            : 0;
    previousRunningCount = runningCount;
    repliesPerNanosecond =
        (repliesPerNanosecond * RATE_PERIOD_NANOS + replyCount)
            / (RATE_PERIOD_NANOS + elapsedNanos);
    unloadedLatencyNanos = Math.min(unloadedLatencyNanos, medianNanos);
    long unqueuedNanos = Math.min(computeMedian(unqueuedSamples), medianNanos);
    boolean isPathSlow = unqueuedNanos > FlowControlSettings.DEFAULT.logDelayNanos();

    // Little's law predicts the delay before a reply shows it, but includes waits for hot keys.
    long toleratedNanos = 2 * (isPathSlow ? unqueuedNanos : unloadedLatencyNanos);
    double predictedNanos =
        runningCount / Math.max(repliesPerNanosecond, Double.MIN_NORMAL) - (double) toleratedNanos;
    // Without prepares, the absence of samples shows no delay, and old samples expire.
    pendingNanos = hasPendingPrepare ? pendingNanos : 0;
    boolean isMedianCurrent =
        hasPendingPrepare || nanosSinceSample <= EXPIRY_LATENCY_COUNT * medianNanos;
    long answeredNanos = (isMedianCurrent ? medianNanos : 0) - toleratedNanos;
    confirmedDelayNanos = Math.min((long) predictedNanos, 4 * answeredNanos);
    long measuredNanos = Math.max(answeredNanos, pendingNanos - toleratedNanos);
    nanosSinceSample += elapsedNanos;
    pendingNanos += elapsedNanos;
    return Math.min((long) predictedNanos, 4 * measuredNanos);
  }

  private static long computeMedian(long[] samples) {
    long[] sortedSamples = samples.clone();
    Arrays.sort(sortedSamples);
    return sortedSamples[samples.length / 2];
  }
}
