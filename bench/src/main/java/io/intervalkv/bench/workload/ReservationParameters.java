package io.intervalkv.bench.workload;

import java.util.SplittableRandom;

/**
 * What all clients of one run of the reservation workload share.
 *
 * @param runId separates this run's shipments from those of earlier runs with the same seed
 * @param capacity the initial capacity of each resource
 * @param skew the Zipf exponent inside the hot set
 * @param keysPerTransaction the shipment included, or {@link #RANDOM_KEY_COUNT}
 * @param isDataReused whether resources may still hold the record of an earlier run
 */
public record ReservationParameters(
    long runId,
    long seed,
    int resourceCount,
    int capacity,
    double skew,
    int keysPerTransaction,
    boolean isDataReused,
    UpdateMode updateMode) {
  /** Selects 3 to 12 keys for each transaction. */
  public static final int RANDOM_KEY_COUNT = 0;

  public ReservationParameters(
      long runId, long seed, int resourceCount, int capacity, double skew) {
    this(
        runId,
        seed,
        resourceCount,
        capacity,
        skew,
        RANDOM_KEY_COUNT,
        false,
        UpdateMode.READ_FOR_UPDATE);
  }

  public boolean hasCounters() {
    return updateMode == UpdateMode.COUNTER_ADD;
  }

  /** Returns the random source of one client. Neighboring seeds share no source. */
  public SplittableRandom createRandom(int clientIndex) {
    return new SplittableRandom(new SplittableRandom(seed).nextLong() + clientIndex).split();
  }
}
