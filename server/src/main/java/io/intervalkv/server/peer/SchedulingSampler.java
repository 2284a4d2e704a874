package io.intervalkv.server.peer;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Estimates how long a thread that becomes runnable at a random time waits for the host. While the
 * node's loops tick, the {@link SchedulingProbe} sleeps continuously, so it misses no stall that is
 * longer than one sleep. Thread-safe.
 */
final class SchedulingSampler {
  private static final int SLEEPS_PER_TICK = 2;

  /**
   * The threads of a busy leader cause most of the shorter delays, and would follow the leadership.
   */
  private static final long IGNORED_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** With this limit, no single stall, such as a collector pause, moves a leadership. */
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final double RECENT_TIME_CONSTANT_NANOS = 1e9;
  private static final double LONG_TERM_TIME_CONSTANT_NANOS = 8e9;

  /**
   * A busy host runs a sleeping thread at once, and preempts the CPUs that compute. So the probe
   * misses most of what delays a leader, and steal counts as a wait of about one time slice.
   */
  private static final double STEAL_WAIT_NANOS = 4e6;

  /** The steal that the leaders of a healthy host have. */
  private static final double IGNORED_STEAL_RATIO = 0.1;

  /** With this limit, no single stall of the machine moves a leadership. */
  private static final double MAX_STEAL_RATIO = 0.5;

  private static final double STEAL_TIME_CONSTANT_NANOS = 400e6;

  private final SchedulingProbe probe;
  private final long sleepNanos;
  private final WakeupCostEstimator wakeupCost = new WakeupCostEstimator();

  /** Positive while the probe sleeps. */
  private final AtomicInteger remainingSleepCount = new AtomicInteger();

  // Only the callback of the one running probe writes the means.
  private volatile double recentMeanNanos;
  private volatile double longTermMeanNanos;
  private volatile double recentStealRatio;
  private volatile double longTermStealRatio;

  SchedulingSampler(SchedulingProbe probe, Duration tickInterval) {
    this.probe = probe;
    this.sleepNanos = tickInterval.toNanos() / SLEEPS_PER_TICK;
  }

  /** Samples until after the next tick. An idle node has few ticks, and so keeps its means. */
  void continueSampling() {
    if (remainingSleepCount.getAndSet(SLEEPS_PER_TICK + 1) == 0) {
      probe.measureWakeup(sleepNanos, this::recordWakeup);
    }
  }

  long getRecentMeanNanos() {
    return estimateWaitNanos(recentMeanNanos, recentStealRatio);
  }

  long getLongTermMeanNanos() {
    return estimateWaitNanos(longTermMeanNanos, longTermStealRatio);
  }

  WakeupCostEstimator getWakeupCost() {
    return wakeupCost;
  }

  private static long estimateWaitNanos(double probeNanos, double stealRatio) {
    return (long) Math.max(probeNanos, STEAL_WAIT_NANOS * (stealRatio - IGNORED_STEAL_RATIO));
  }

  private static double computeMean(
      double mean, double sample, double durationNanos, double timeConstantNanos) {
    return mean + (sample - mean) * durationNanos / timeConstantNanos;
  }

  private void recordWakeup(long measuredNanos, long cpuNanos, double measuredStealRatio) {
    wakeupCost.recordWakeup(cpuNanos);
    long delayNanos = Math.clamp(measuredNanos - IGNORED_DELAY_NANOS, 0, MAX_DELAY_NANOS);
    // A long delay also stands for the shorter ones that probes during it would have had.
    double durationNanos = Math.max(sleepNanos, delayNanos);
    double sampleNanos = Math.min((double) delayNanos, (delayNanos + sleepNanos) / 2.0);
    recentMeanNanos =
        computeMean(recentMeanNanos, sampleNanos, durationNanos, RECENT_TIME_CONSTANT_NANOS);
    longTermMeanNanos =
        computeMean(longTermMeanNanos, sampleNanos, durationNanos, LONG_TERM_TIME_CONSTANT_NANOS);
    double stealRatio = Math.min(measuredStealRatio, MAX_STEAL_RATIO);
    recentStealRatio =
        computeMean(recentStealRatio, stealRatio, durationNanos, STEAL_TIME_CONSTANT_NANOS);
    longTermStealRatio =
        computeMean(longTermStealRatio, stealRatio, durationNanos, LONG_TERM_TIME_CONSTANT_NANOS);
    if (remainingSleepCount.decrementAndGet() > 0) {
      probe.measureWakeup(sleepNanos, this::recordWakeup);
    }
  }
}
