package io.intervalkv.bench.workload;

import java.util.SplittableRandom;

/**
 * What all clients of one run of the reservation workload share.
 *
 * @param runId separates this run's shipments from those of earlier runs with the same seed
 * @param capacity the initial capacity of each resource
 * @param skew the Zipf exponent inside the hot set
 */
public record ReservationParameters(
    long runId, long seed, int resourceCount, int capacity, double skew) {
  /** Returns the random source of one client. Neighboring seeds share no source. */
  public SplittableRandom createRandom(int clientIndex) {
    return new SplittableRandom(new SplittableRandom(seed).nextLong() + clientIndex).split();
  }
}
