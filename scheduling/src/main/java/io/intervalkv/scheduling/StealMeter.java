package io.intervalkv.scheduling;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Measures which share of the requested CPU time the host of a virtual machine withholds. Not
 * thread-safe.
 */
public final class StealMeter {
  /** The kernel reports ticks of 10 ms. */
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Added to the requested cores, so that single ticks of an idle machine give no high ratio. */
  private static final double DAMPING_CORE_COUNT = 0.5;

  private final CpuTimes.Reader reader;
  private CpuTimes sampledTimes = new CpuTimes(Map.of());
  private long sampleNanos;
  private double stealRatio;

  /**
   * @param nowNanos on the clock of {@link #measureRatio}
   */
  public StealMeter(long nowNanos) {
    this(CpuTimes::readTimes, nowNanos);
  }

  StealMeter(CpuTimes.Reader reader, long nowNanos) {
    this.reader = reader;
    this.sampleNanos = nowNanos - INTERVAL_NANOS;
  }

  /** Returns the ratio of the last complete interval on the allowed CPUs, from 0 to 1. */
  public double measureRatio(long nowNanos) {
    long elapsedNanos = nowNanos - sampleNanos;
    if (elapsedNanos >= INTERVAL_NANOS) {
      sampleNanos = nowNanos;
      try {
        CpuTimes times = reader.readTimes();
        CpuTimes.Times change = times.computeTotalChangeSince(sampledTimes);
        sampledTimes = times;
        stealRatio =
            change.stealNanos()
                / (change.stealNanos() + change.busyNanos() + DAMPING_CORE_COUNT * elapsedNanos);
      } catch (IOException _) {
        // No file descriptor is free. The next sample covers this interval too.
      }
    }
    return stealRatio;
  }
}
