package io.intervalkv.client.internal;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

/** One value for each shard that a call accesses. Unlike a map, it allocates nothing per shard. */
final class ShardTable<T> {
  private final IntFunction<T> valueFactory;
  private final int[] shardIds;
  private final List<T> values;

  /**
   * @param maxShardCount an upper bound of the distinct shard ids
   * @param valueFactory creates the value for a shard id
   */
  ShardTable(int maxShardCount, IntFunction<T> valueFactory) {
    this.valueFactory = valueFactory;
    this.shardIds = new int[maxShardCount];
    this.values = new ArrayList<>(maxShardCount);
  }

  T getOrCreateValue(int shardId) {
    int index = Arrays.binarySearch(shardIds, 0, values.size(), shardId);
    if (index < 0) {
      index = -index - 1;
      System.arraycopy(shardIds, index, shardIds, index + 1, values.size() - index);
      shardIds[index] = shardId;
      values.add(index, valueFactory.apply(shardId));
    }
    return values.get(index);
  }

  /** Returns the ids in ascending order. */
  int[] copyShardIds() {
    return Arrays.copyOf(shardIds, values.size());
  }

  /** Returns the values in the order of their shard ids. */
  List<T> getValues() {
    return values;
  }
}
