package io.intervalkv.server.time;

/** A bound of the cluster time at the raw time {@code rawMicros}. It is unknown if it is 0. */
record TimeBound(long micros, long rawMicros) {
  static final TimeBound UNKNOWN = new TimeBound(0, 0);

  /** The rates of the cluster time and of each raw clock differ by at most 500 ppm. */
  static final int DRIFT_DIVISOR = 2000;

  long extendAsLower(long nowMicros) {
    long elapsedMicros = nowMicros - rawMicros;
    return micros == 0 ? 0 : micros + elapsedMicros - computeDrift(elapsedMicros);
  }

  long extendAsUpper(long nowMicros) {
    long elapsedMicros = nowMicros - rawMicros;
    return micros == 0 ? 0 : micros + elapsedMicros + computeDrift(elapsedMicros);
  }

  /** {@code elapsedMicros} is negative if another thread has set this bound after a clock read. */
  private static long computeDrift(long elapsedMicros) {
    return Math.ceilDiv(Math.abs(elapsedMicros), DRIFT_DIVISOR);
  }
}
