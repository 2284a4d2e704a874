package io.intervalkv.bench.workload;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Generates the arrival times of an open loop. Each second has exactly its nominal number of
 * arrivals, at independent uniform times, so that the offered rate is exact and bursts are those of
 * a Poisson process.
 */
public final class ArrivalSchedule {
  /** Returned after the last arrival. */
  public static final long END = -1;

  private static final double NANOS_PER_SECOND = 1e9;

  private final RandomGenerator random;
  private final int rate;
  private final Burst burst;
  private final int burstStartIndex;
  private final int rampSeconds;
  private final int totalSeconds;
  private int secondIndex = -1;
  private int remainingCount;
  private double secondFraction;

  /**
   * @param rate arrivals per second
   * @param warmupSeconds the rate rises quadratically during the first half of this period, which
   *     leaves CPU time for the compilers of the JVMs
   */
  public ArrivalSchedule(RandomGenerator random, int rate, int warmupSeconds, int seconds) {
    this(random, rate, warmupSeconds, seconds, Burst.NONE);
  }

  /** Has the rate of {@code burst} during its seconds. */
  public ArrivalSchedule(
      RandomGenerator random, int rate, int warmupSeconds, int seconds, Burst burst) {
    this.burst = burst;
    this.burstStartIndex = warmupSeconds + Burst.computeStartSecond(seconds);
    this.random = random;
    this.rate = rate;
    this.rampSeconds = warmupSeconds / 2;
    this.totalSeconds = warmupSeconds + seconds;
  }

  /** Returns the time of the next arrival from the start of the warm-up, or {@link #END}. */
  public long generateArrivalNanos() {
    while (remainingCount == 0) {
      if (secondIndex + 1 == totalSeconds) {
        return END;
      }
      secondIndex++;
      secondFraction = 0;
      boolean isBurst =
          secondIndex >= burstStartIndex && secondIndex < burstStartIndex + burst.seconds();
      remainingCount =
          isBurst
              ? burst.rate()
              : (int) Math.min(rate, rate * Math.pow((secondIndex + 1.0) / (rampSeconds + 1), 2));
    }
    // Samples the minimum of remainingCount uniform times in the rest of the second.
    secondFraction +=
        (1 - secondFraction) * (1 - Math.pow(random.nextDouble(), 1.0 / remainingCount--));
    return TimeUnit.SECONDS.toNanos(secondIndex)
        + (long) Math.min(secondFraction * NANOS_PER_SECOND, NANOS_PER_SECOND - 1);
  }
}
