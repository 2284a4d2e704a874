package io.intervalkv.client.internal.session;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

/** One value for each shard that a call accesses. Unlike a map, it allocates nothing per shard. */
public final class ShardTable<T> {
  private final IntFunction<T> valueFactory;
  private final int[] shardIds;
  private final List<T> values;

  /**
   * @param maxShardCount an upper bound of the distinct shard ids
   * @param valueFactory creates the value for a shard id
   */
  public ShardTable(int maxShardCount, IntFunction<T> valueFactory) {
    this.valueFactory = valueFactory;
    this.shardIds = new int[maxShardCount];
    this.values = new ArrayList<>(maxShardCount);
  }

  public T getOrCreateValue(int shardId) {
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
  public int[] copyShardIds() {
    return Arrays.copyOf(shardIds, values.size());
  }

  /** Returns the values in the order of their shard ids. */
  public List<T> getValues() {
    return values;
  }
}
