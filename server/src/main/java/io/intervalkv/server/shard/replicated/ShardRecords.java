package io.intervalkv.server.shard.replicated;

import io.intervalkv.protocol.FeedNamespaces;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.storage.state.ShardState;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a shard writes without transactions, in one partition of {@link
 * FeedNamespaces#RECORDS}. Repairs, moves and checksums treat them like any other row. No key is
 * written twice, so each row has the same version, and its deletion needs no lookup.
 */
final class ShardRecords {
  /** A tombstone has the next version, which is below the garbage collection version at once. */
  private static final long ROW_VERSION = 1;

  private final ShardState store;
  private final HashRange range;
  private byte @Nullable [] partition;

  ShardRecords(ShardState store, HashRange range) {
    this.store = store;
    this.range = range;
  }

  /** Returns a key that sorts by {@code numbers}, of which the first identifies the owner. */
  Key createKey(long... numbers) {
    if (partition == null) {
      partition = findPartition(range);
    }
    ByteBuffer sort = ByteBuffer.allocate(numbers.length * Long.BYTES);
    sort.asLongBuffer().put(numbers);
    return Key.of(FeedNamespaces.RECORDS, partition, sort.array());
  }

  void putRecord(Key key, byte[] taggedValue) {
    store.putRow(key, ROW_VERSION, taggedValue, 0);
  }

  void deleteRecord(Key key) {
    store.putRow(key, ROW_VERSION + 1, null, ROW_VERSION);
  }

  /** Returns the lowest number that hashes into {@code range}. */
  private static byte[] findPartition(HashRange range) {
    ByteBuffer partition = ByteBuffer.allocate(Long.BYTES);
    for (long number = 0; ; number++) {
      if (range.contains(Key.computeHashPosition(partition.putLong(0, number).array()))) {
        return partition.array();
      }
    }
  }
}
