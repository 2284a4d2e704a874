package io.intervalkv.server.metrics;

import java.util.Arrays;

/** Counts durations in fixed buckets. Not thread-safe. */
public final class LatencyHistogram {
  /** The inclusive upper bounds. One more bucket has no bound. */
  private static final long[] BOUND_MICROS = {
    500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000, 1_000_000,
    5_000_000
  };

  private final long[] counts = new long[BOUND_MICROS.length + 1];
  private long sumMicros;

  public void recordMicros(long micros) {
    int index = 0;
    while (index < BOUND_MICROS.length && micros > BOUND_MICROS[index]) {
      index++;
    }
    counts[index]++;
    sumMicros += micros;
  }

  void addHistogram(LatencyHistogram other) {
    for (int index = 0; index < counts.length; index++) {
      counts[index] += other.counts[index];
    }
    sumMicros += other.sumMicros;
  }

  /** Returns the upper bound of each bucket. The last one is infinite. */
  public static double[] getBoundSeconds() {
    double[] bounds = new double[BOUND_MICROS.length + 1];
    Arrays.setAll(
        bounds,
        index ->
            index < BOUND_MICROS.length ? BOUND_MICROS[index] / 1e6 : Double.POSITIVE_INFINITY);
    return bounds;
  }

  /** Returns the count of each bucket, without those of the lower buckets. */
  public long[] getCounts() {
    return counts.clone();
  }

  public double getSumSeconds() {
    return sumMicros / 1e6;
  }
}
