package io.intervalkv.server.peer;

import java.util.concurrent.TimeUnit;

/**
 * Estimates the speed of the machine by the CPU time of one wake-up of the {@link SchedulingProbe}.
 * That is the same work on leaders and followers, and a busy host slows it as much as a loop's
 * work, also without any steal. See journal/machine-speed.md. One thread at a time may record.
 */
final class WakeupCostEstimator {
  /** Limits the effect of an interrupt or a page fault that is charged to the probe. */
  private static final long MAX_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** The sample counts of about 2 and 30 s on an active node. */
  private static final int MEAN_SAMPLE_COUNT = 400;

  private static final int PEAK_SAMPLE_COUNT = 6000;

  private int sampleCount;
  private volatile double meanNanos;
  private volatile double peakNanos;

  void recordWakeup(long cpuNanos) {
    sampleCount = Math.min(sampleCount + 1, MEAN_SAMPLE_COUNT);
    double newMeanNanos =
        meanNanos + (Math.clamp(cpuNanos, 0, MAX_SAMPLE_NANOS) - meanNanos) / sampleCount;
    double decayedPeakNanos = peakNanos + (newMeanNanos - peakNanos) / PEAK_SAMPLE_COUNT;
    meanNanos = newMeanNanos;
    // The first wake-ups run in the interpreter.
    peakNanos =
        sampleCount < MEAN_SAMPLE_COUNT ? newMeanNanos : Math.max(newMeanNanos, decayedPeakNanos);
  }

  /**
   * Returns the recent mean for a node that leads, and otherwise its decaying peak. A leadership
   * thus neither moves to a host whose speed fluctuates, nor soon returns to one that it has left.
   */
  int getCostNanos(boolean isLeading) {
    return (int) (isLeading ? meanNanos : peakNanos);
  }
}
