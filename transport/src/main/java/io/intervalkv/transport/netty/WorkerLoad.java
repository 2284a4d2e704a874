package io.intervalkv.transport.netty;

import java.util.concurrent.TimeUnit;

/**
 * The utilization of a {@link LoopWorker}: the share of CPU time in the time that the host has left
 * to it. A stall of the host therefore counts as no load.
 */
final class WorkerLoad {
  private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final double RECENT_TIME_CONSTANT_NANOS = 50e6;
  private static final double SUSTAINED_TIME_CONSTANT_NANOS = 1e9;

  private final ThreadCpuClock cpuClock = new ThreadCpuClock();
  private long sampleStartNanos;
  private long sampleStartCpuNanos;
  private long busyNanos;

  // Guarded by this.
  private double recentUtilization;
  private double sustainedUtilization = 1;

  /** Called by the worker. Returns whether the utilizations have changed. */
  boolean recordIteration(long startNanos, long endNanos) {
    busyNanos += endNanos - startNanos;
    long elapsedNanos = endNanos - sampleStartNanos;
    if (elapsedNanos < SAMPLE_NANOS) {
      return false;
    }
    long cpuNanos = cpuClock.getCpuNanos();
    if (sampleStartNanos != 0) {
      addSample(cpuNanos - sampleStartCpuNanos, Math.max(0, elapsedNanos - busyNanos));
    }
    sampleStartNanos = endNanos;
    sampleStartCpuNanos = cpuNanos;
    busyNanos = 0;
    return true;
  }

  synchronized void addSample(long cpuNanos, long idleNanos) {
    long availableNanos = Math.max(1, cpuNanos + idleNanos);
    double utilization = (double) cpuNanos / availableNanos;
    recentUtilization +=
        -Math.expm1(-availableNanos / RECENT_TIME_CONSTANT_NANOS)
            * (utilization - recentUtilization);
    sustainedUtilization +=
        -Math.expm1(-availableNanos / SUSTAINED_TIME_CONSTANT_NANOS)
            * (utilization - sustainedUtilization);
  }

  /** Called by the worker when its load changes abruptly. It then counts as full for a while. */
  synchronized void discardSamples() {
    sampleStartNanos = 0;
    sustainedUtilization = 1;
  }

  synchronized double getRecentUtilization() {
    return recentUtilization;
  }

  /** Returns the higher of the recent utilization and that of the last seconds. */
  synchronized double getPeakUtilization() {
    return Math.max(recentUtilization, sustainedUtilization);
  }

  /** Anticipates further loops, which the samples show only later. */
  synchronized void addUtilization(double utilization) {
    sustainedUtilization += utilization;
  }
}
