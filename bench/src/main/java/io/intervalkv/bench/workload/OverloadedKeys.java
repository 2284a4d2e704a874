package io.intervalkv.bench.workload;

import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * The resources that are offered more writes than a threshold, according to the weights of the
 * picks.
 *
 * @param count these are the hottest ranks, or all resources if the cold ones are overloaded too
 */
public record OverloadedKeys(int count) {
  public static final int DEFAULT_MAX_WRITE_RATE = 60;

  /** Counters have no such limit, because adds to one key commit concurrently. */
  public static OverloadedKeys computeOverloadedKeys(
      ReservationParameters parameters, int rate, int maxWriteRate) {
    if (parameters.hasCounters()) {
      return new OverloadedKeys(0);
    }
    double writeRate =
        rate * BookingGenerator.computeMeanTakenCount(parameters.keysPerTransaction());
    double hotWriteRate = writeRate * BookingGenerator.HOT_PICK_PROBABILITY;
    int hotCount = HotSet.computeSize(parameters.resourceCount());
    if ((writeRate - hotWriteRate) / (parameters.resourceCount() - hotCount) > maxWriteRate) {
      return new OverloadedKeys(parameters.resourceCount());
    }
    double totalWeight = streamWeights(hotCount, parameters.skew()).sum();
    return new OverloadedKeys(
        (int)
            streamWeights(hotCount, parameters.skew())
                .takeWhile(weight -> hotWriteRate * weight / totalWeight > maxWriteRate)
                .count());
  }

  /**
   * Returns whether {@code booking} reads or writes a resource that is overloaded in {@code
   * hotSet}.
   */
  public boolean isTouchedBy(Booking booking, HotSet hotSet) {
    for (int resourceIndex : booking.resourceIndexes()) {
      if (hotSet.contains(resourceIndex) && hotSet.getRank(resourceIndex) < count) {
        return true;
      }
    }
    return count > hotSet.size();
  }

  private static DoubleStream streamWeights(int hotCount, double skew) {
    return IntStream.rangeClosed(1, hotCount).mapToDouble(rank -> Math.pow(rank, -skew));
  }
}
