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

  private final SchedulingProbe probe;
  private final long sleepNanos;
  private final WakeupCostEstimator wakeupCost = new WakeupCostEstimator();

  /** Positive while the probe sleeps. */
  private final AtomicInteger remainingSleepCount = new AtomicInteger();

  // Only the callback of the one running probe writes the means.
  private volatile double recentMeanNanos;
  private volatile double longTermMeanNanos;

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
    return (long) recentMeanNanos;
  }

  long getLongTermMeanNanos() {
    return (long) longTermMeanNanos;
  }

  WakeupCostEstimator getWakeupCost() {
    return wakeupCost;
  }

  private void recordWakeup(long measuredNanos, long cpuNanos) {
    wakeupCost.recordWakeup(cpuNanos);
    long delayNanos = Math.clamp(measuredNanos - IGNORED_DELAY_NANOS, 0, MAX_DELAY_NANOS);
    // A long delay also stands for the shorter ones that probes during it would have had.
    double durationNanos = Math.max(sleepNanos, delayNanos);
    double sampleNanos = Math.min((double) delayNanos, (delayNanos + sleepNanos) / 2.0);
    double recentNanos = recentMeanNanos;
    recentMeanNanos =
        recentNanos + (sampleNanos - recentNanos) * durationNanos / RECENT_TIME_CONSTANT_NANOS;
    double longTermNanos = longTermMeanNanos;
    longTermMeanNanos =
        longTermNanos
            + (sampleNanos - longTermNanos) * durationNanos / LONG_TERM_TIME_CONSTANT_NANOS;
    if (remainingSleepCount.decrementAndGet() > 0) {
      probe.measureWakeup(sleepNanos, this::recordWakeup);
    }
  }
}
