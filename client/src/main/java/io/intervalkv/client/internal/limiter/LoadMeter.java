package io.intervalkv.client.internal.limiter;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * Compares the rate at which a session's calls arrive with the highest one that it has recently
 * served. A stall delays calls, but adds none: its burst follows a gap of the same size. So only an
 * excess load is a reason to keep queues short. Thread-safe, apart from {@link #updateRates}.
 */
final class LoadMeter {
  /** Covers a stall together with the burst that follows it. */
  private static final double MEAN_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final double STEADY_NANOS = TimeUnit.MILLISECONDS.toNanos(750);
  private static final double DECAY_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** For how long after its end an excess lasts while its backlog does. */
  private static final long MAX_DRAIN_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final double START_FACTOR = 1.25;
  private static final double END_FACTOR = 1.1;

  private final AtomicInteger arrivalCount = new AtomicInteger();
  private final AtomicInteger servedCount = new AtomicInteger();
  private final BooleanSupplier backlogCheck;
  private long updateNanos;
  private long excessNanos;

  // In calls per second.
  private double arrivalRate;
  private double servedRate;
  private double steadyRate;
  private volatile double provenRate;

  private volatile boolean isExcessive;
  private volatile boolean isCpuShort;

  /**
   * @param backlogCheck returns whether calls wait, which prolongs an excess
   */
  LoadMeter(BooleanSupplier backlogCheck, long nowNanos) {
    this.backlogCheck = backlogCheck;
    updateNanos = nowNanos;
  }

  /** Reports a new call, whether or not it is accepted. */
  void recordArrival() {
    arrivalCount.incrementAndGet();
  }

  /**
   * Reports calls that have ended without a refusal or a timeout, or have become {@link
   * BlockedCalls}. {@code count} is negative for those that continue.
   */
  void addServedCalls(int count) {
    servedCount.addAndGet(count);
  }

  boolean isExcessive() {
    return isExcessive;
  }

  /** Returns whether the last sample of the {@link CallWindow} showed a {@link CpuShortage}. */
  boolean isCpuShort() {
    return isCpuShort;
  }

  void setCpuShort(boolean isNowCpuShort) {
    isCpuShort = isNowCpuShort;
  }

  /** Returns how many calls the highest recently served rate has in {@code durationNanos}. */
  double computeProvenCount(double durationNanos) {
    return provenRate * durationNanos / 1e9;
  }

  /** Returns 1 for twice the proven rate, and 0 without an excess. Must be called on the loop. */
  double computeRelativeExcess() {
    return isExcessive ? arrivalRate / Math.max(1, provenRate) - 1 : 0;
  }

  /** Returns how many calls arrive in {@code durationNanos}. Must be called on the loop. */
  double computeArrivalCount(double durationNanos) {
    return arrivalRate * durationNanos / 1e9;
  }

  /** Must be called on the loop. */
  void updateRates(long nowNanos) {
    long elapsedNanos = nowNanos - updateNanos;
    if (elapsedNanos >= MIN_INTERVAL_NANOS) {
      updateNanos = nowNanos;
      arrivalRate =
          computeMeanRate(arrivalRate, arrivalCount.getAndSet(0), elapsedNanos, MEAN_NANOS);
      int count = servedCount.getAndSet(0);
      servedRate = computeMeanRate(servedRate, count, elapsedNanos, MEAN_NANOS);
      steadyRate = computeMeanRate(steadyRate, count, elapsedNanos, STEADY_NANOS);
      // A loss of capacity is no excess, so the proven rate falls only with the arrivals.
      double minRate = Math.min(provenRate, arrivalRate);
      provenRate = minRate + (provenRate - minRate) / (1 + elapsedNanos / DECAY_NANOS);
      // The batches of an overload would raise the proven rate above the capacity.
      boolean isBehind = isExcessive && arrivalRate > END_FACTOR * servedRate;
      // A session's share of a busy CPU varies, so its peaks prove no rate.
      if (!(isCpuShort && backlogCheck.getAsBoolean())) {
        provenRate = Math.max(provenRate, isBehind ? steadyRate : servedRate);
      }
      if (arrivalRate > (isExcessive ? END_FACTOR : START_FACTOR) * provenRate) {
        isExcessive = true;
        excessNanos = nowNanos;
      } else if (isExcessive
          && (!backlogCheck.getAsBoolean() || nowNanos - excessNanos > MAX_DRAIN_NANOS)) {
        isExcessive = false;
      }
    }
  }

  private static double computeMeanRate(
      double previousRate, int count, long elapsedNanos, double timeConstantNanos) {
    return (previousRate * timeConstantNanos + count * 1e9) / (timeConstantNanos + elapsedNanos);
  }
}
