package io.intervalkv.bench.machine;

/**
 * Converts this machine's {@link System#nanoTime} to the coordinator's.
 *
 * @param nanos the value to add
 * @param maxErrorNanos half of the round trip in which it was measured
 */
public record ClockOffset(long nanos, long maxErrorNanos) {
  public static final ClockOffset ZERO = new ClockOffset(0, 0);

  /** Bounds the error of this offset until {@code later} was measured, if the drift is steady. */
  public long computeMaxErrorUntil(ClockOffset later) {
    return Math.max(maxErrorNanos, later.maxErrorNanos) + Math.abs(later.nanos - nanos);
  }
}
