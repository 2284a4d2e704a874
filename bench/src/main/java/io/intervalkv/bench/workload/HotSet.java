package io.intervalkv.bench.workload;

import java.util.SplittableRandom;

/**
 * The 2% of the resources that are hot during one 10 s period. It depends only on the seed and the
 * wall clock, so client processes agree on it without communication.
 *
 * @param size the number of hot resources
 * @param stride the distance between the indexes of neighboring hot resources
 * @param offset the lowest hot index; it differs between consecutive periods
 * @param rotation selects the resource that has rank 0
 */
public record HotSet(int size, int stride, int offset, int rotation) {
  public static final long PERIOD_MILLIS = 10_000;

  private static final int RESOURCES_PER_HOT_RESOURCE = 50;

  public static HotSet computeHotSet(long seed, int resourceCount, long wallClockMillis) {
    long periodIndex = wallClockMillis / PERIOD_MILLIS;
    int size = computeSize(resourceCount);
    int stride = resourceCount / size;
    return new HotSet(
        size,
        stride,
        Math.floorMod(seed + periodIndex, stride),
        new SplittableRandom(seed ^ periodIndex).nextInt(size));
  }

  static int computeSize(int resourceCount) {
    return Math.max(1, resourceCount / RESOURCES_PER_HOT_RESOURCE);
  }

  /** Returns the index of the resource with {@code rank}. Rank 0 is the hottest. */
  public int getResourceIndex(int rank) {
    return (rank + rotation) % size * stride + offset;
  }

  /** Returns the rank of a resource that this set contains. */
  int getRank(int resourceIndex) {
    return Math.floorMod(resourceIndex / stride - rotation, size);
  }

  public boolean contains(int resourceIndex) {
    return resourceIndex % stride == offset && resourceIndex / stride < size;
  }
}
