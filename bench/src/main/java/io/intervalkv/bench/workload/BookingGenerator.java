package io.intervalkv.bench.workload;

import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/** Generates one client's bookings. The output is a function of the seed and the hot sets. */
public final class BookingGenerator {
  public static final int MAX_RESOURCE_COUNT = 11;

  public static final int MIN_RESOURCE_COUNT = 2;
  private static final int MIN_TAKEN_COUNT = 2;

  /**
   * A transaction writes 3.5 resources and one shipment on average, and some releases follow a move
   * of the hot set. This share of the picks keeps the hot set's share of the writes above 40%.
   */
  static final double HOT_PICK_PROBABILITY = 0.535;

  private static final double RELEASE_PROBABILITY = 0.9;

  /** Leaves 100 ms of the workload's 1 s for the wait until the next arrival. */
  private static final long MAX_RELEASE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(900);

  /** The last free shard of 12 is missed by this many draws with a probability of 0.4%. */
  private static final int MAX_DRAW_COUNT = 64;

  private final RandomGenerator random;
  private final ShardLayout layout;
  private final int resourceCount;
  private final int clientIndex;
  private final int keysPerTransaction;
  private final boolean hasCounters;
  private final DiscreteSampler rankSampler;
  private final BitSet usedShards = new BitSet();
  private int nextSequence;

  public BookingGenerator(
      ReservationParameters parameters,
      ShardLayout layout,
      int clientIndex,
      RandomGenerator random) {
    this.random = random;
    this.layout = layout;
    this.resourceCount = parameters.resourceCount();
    this.clientIndex = clientIndex;
    this.hasCounters = parameters.hasCounters();
    this.keysPerTransaction = parameters.keysPerTransaction();
    this.rankSampler =
        RejectionInversionZipfSampler.of(
            random::nextLong, HotSet.computeSize(resourceCount), parameters.skew());
  }

  public Booking generateBooking(HotSet hotSet) {
    ShipmentId shipmentId = new ShipmentId(clientIndex, nextSequence++);
    int[] resourceIndexes =
        new int
            [keysPerTransaction == ReservationParameters.RANDOM_KEY_COUNT
                ? random.nextInt(MIN_RESOURCE_COUNT, MAX_RESOURCE_COUNT + 1)
                : keysPerTransaction - 1];
    usedShards.clear();
    usedShards.set(layout.findShipmentShard(shipmentId));
    for (int position = 0; position < resourceIndexes.length; position++) {
      if (usedShards.cardinality() == layout.getShardCount()) {
        usedShards.clear();
      }
      resourceIndexes[position] = pickResource(hotSet, resourceIndexes, position);
    }
    int takenMask = random.nextInt(1 << resourceIndexes.length);
    while (Integer.bitCount(takenMask) < MIN_TAKEN_COUNT) {
      takenMask |= 1 << random.nextInt(resourceIndexes.length);
    }
    long releaseDelayNanos =
        random.nextDouble() < RELEASE_PROBABILITY
            ? random.nextLong(MAX_RELEASE_DELAY_NANOS)
            : Booking.NEVER_RELEASED;
    Booking booking = new Booking(shipmentId, resourceIndexes, takenMask, releaseDelayNanos);
    return hasCounters ? booking.dropUntakenResources() : booking;
  }

  /** Returns the mean number of resources that a request writes. */
  static double computeMeanTakenCount(int keysPerTransaction) {
    IntStream resourceCounts =
        keysPerTransaction == ReservationParameters.RANDOM_KEY_COUNT
            ? IntStream.rangeClosed(MIN_RESOURCE_COUNT, MAX_RESOURCE_COUNT)
            : IntStream.of(keysPerTransaction - 1);
    // The second term raises the mask without a bit, and the masks with one, to two bits.
    return resourceCounts
        .mapToDouble(count -> count / 2.0 + (2.0 + count) / (1 << count))
        .average()
        .orElseThrow();
  }

  /**
   * Redraws inside the chosen class, hot or cold, so that shard collisions do not shift the hot
   * share. With few resources the class may have none on a free shard: then any resource on a free
   * shard is accepted, and finally any resource that was not picked yet.
   */
  private int pickResource(HotSet hotSet, int[] pickedIndexes, int pickedCount) {
    boolean isHot = random.nextDouble() < HOT_PICK_PROBABILITY;
    for (int drawCount = 0; ; drawCount++) {
      int resourceIndex;
      if (drawCount >= MAX_DRAW_COUNT) {
        resourceIndex = random.nextInt(resourceCount);
      } else if (isHot) {
        resourceIndex = hotSet.getResourceIndex(rankSampler.sample() - 1);
      } else {
        resourceIndex = drawColdResource(hotSet);
      }
      int shard = layout.findResourceShard(resourceIndex);
      if ((!usedShards.get(shard) || drawCount >= 4 * MAX_DRAW_COUNT)
          && !containsIndex(pickedIndexes, pickedCount, resourceIndex)) {
        usedShards.set(shard);
        return resourceIndex;
      }
    }
  }

  private int drawColdResource(HotSet hotSet) {
    int resourceIndex;
    do {
      resourceIndex = random.nextInt(resourceCount);
    } while (hotSet.contains(resourceIndex));
    return resourceIndex;
  }

  private static boolean containsIndex(int[] indexes, int count, int resourceIndex) {
    for (int position = 0; position < count; position++) {
      if (indexes[position] == resourceIndex) {
        return true;
      }
    }
    return false;
  }
}
