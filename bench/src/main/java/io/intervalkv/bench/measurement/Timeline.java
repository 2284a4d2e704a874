package io.intervalkv.bench.measurement;

import java.util.concurrent.TimeUnit;

/**
 * The phases of a run, on the wall clock, so that several processes share them.
 *
 * @param startMillis the start of the warm-up
 * @param seconds the length of the measured period, which follows the warm-up
 */
public record Timeline(long startMillis, int warmupSeconds, int seconds) {
  public static final int PROGRESS_INTERVAL_SECONDS = 2;

  /** Returns the number of complete progress intervals, those of the warm-up included. */
  public int countProgressIntervals() {
    return (warmupSeconds + seconds) / PROGRESS_INTERVAL_SECONDS;
  }

  /** Returns the end of a progress interval, in seconds from the start of the measured period. */
  public int getProgressSecond(int intervalIndex) {
    return (intervalIndex + 1) * PROGRESS_INTERVAL_SECONDS - warmupSeconds;
  }

  public long getMeasurementStartMillis() {
    return startMillis + TimeUnit.SECONDS.toMillis(warmupSeconds);
  }

  /** Returns the value of {@link System#nanoTime} at {@code wallClockMillis}. */
  public static long convertToNanoTime(long wallClockMillis) {
    return System.nanoTime()
        + TimeUnit.MILLISECONDS.toNanos(wallClockMillis - System.currentTimeMillis());
  }

  public long getEndMillis() {
    return getMeasurementMillis(1);
  }

  /** Returns the time at which {@code fraction} of the measured period has passed. */
  public long getMeasurementMillis(double fraction) {
    return getMeasurementStartMillis() + (long) (fraction * TimeUnit.SECONDS.toMillis(seconds));
  }

  public static void sleepUntil(long wallClockMillis) throws InterruptedException {
    Thread.sleep(Math.max(0, wallClockMillis - System.currentTimeMillis()));
  }
}
