package io.intervalkv.simulation.workload;

import io.intervalkv.client.Value;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.history.TransactionRecord;
import io.intervalkv.history.TransactionRecord.Add;
import io.intervalkv.history.TransactionRecord.Write;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.runtime.FlowControlSettings;
import io.intervalkv.simulation.runtime.Draws;
import io.intervalkv.simulation.runtime.SimulationFailure;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** The keys of a workload, and the mapping between value ids and the bytes of values. */
final class DataSet {
  private static final long EMPTY_VALUE_ID = 0;
  private static final int LARGE_VALUE_INTERVAL = 12;

  /** The store keeps such values apart from their rows. */
  private static final int SEPARATED_VALUE_BYTES = 4096;

  private static final int SEPARATED_VALUE_INTERVAL = 8 * LARGE_VALUE_INTERVAL;
  private static final int COUNTER_SPAN = 10;

  static final List<String> SORT_KEYS = List.of("", "a", "a\0", "aa", "b", "c", "d", "\u00e9");

  /** Ascending, so that each range and each namespace is contiguous. */
  private final List<Key> keys;

  private final List<Key> counterKeys;
  private final long counterBase;
  private final int maxCachedValueBytes;

  /** The id of the one value whose commit reserves capacity, or one that no value has. */
  private final long reservedValueId;

  private long lastValueId;

  DataSet(int keyCount, int maxCachedValueBytes, RandomGenerator random) {
    this.maxCachedValueBytes = maxCachedValueBytes;
    // Some keys share a partition, and some differ only in their namespace.
    int partitionCount = (int) Draws.drawLogUniform(random, 1 + keyCount / 6, 2L * keyCount);
    Set<Key> distinctKeys = new TreeSet<>();
    while (distinctKeys.size() < keyCount) {
      Key key = Key.of("p" + random.nextInt(partitionCount), Draws.drawElement(random, SORT_KEYS));
      distinctKeys.add(random.nextInt(8) == 0 ? key.withNamespace("other") : key);
    }
    this.keys = List.copyOf(distinctKeys);
    this.counterKeys = Draws.drawSubset(random, keys, random.nextInt(1, 4));
    this.counterBase =
        Draws.drawElement(
            random, List.of(0L, 0L, -5L, Long.MIN_VALUE, Long.MAX_VALUE - COUNTER_SPAN));
    this.reservedValueId = random.nextInt(8) == 0 ? random.nextLong(1, 200) : Long.MAX_VALUE;
  }

  List<Key> getKeys() {
    return keys;
  }

  /**
   * Returns the keys that receive adds. Other writes sometimes delete them or change their type.
   */
  List<Key> getCounterKeys() {
    return counterKeys;
  }

  /** Returns the number of {@code key} in the history. */
  int getKeyNumber(Key key) {
    int index = Collections.binarySearch(keys, key);
    if (index < 0) {
      throw new SimulationFailure("a read returned key " + key + ", which nobody wrote");
    }
    return index;
  }

  long drawCounterValue(RandomGenerator random) {
    return counterBase + random.nextInt(COUNTER_SPAN + 1);
  }

  /** Draws an add whose bounds are near the counter's value, or only those of the type. */
  Add drawAdd(Key key, RandomGenerator random) {
    long delta =
        random.nextInt(100) == 0
            ? Draws.drawElement(random, List.of(Long.MIN_VALUE, Long.MAX_VALUE))
            : random.nextInt(-4, 5);
    return new Add(
        getKeyNumber(key),
        delta,
        random.nextInt(5) == 0 ? Long.MIN_VALUE : counterBase + random.nextInt(2),
        random.nextInt(5) == 0 ? Long.MAX_VALUE : counterBase + COUNTER_SPAN - random.nextInt(2));
  }

  /** Returns an id that no other write has or, rarely, the id of the empty value. */
  long createValueId(RandomGenerator random) {
    return random.nextInt(50) == 0 ? EMPTY_VALUE_ID : ++lastValueId;
  }

  /** Some values are too large for a leader's cache, so that reads have to go to the store. */
  byte[] encodeValue(long valueId) {
    if (valueId == EMPTY_VALUE_ID) {
      return new byte[0];
    }
    byte[] value = new byte[Long.BYTES + computePaddingBytes(valueId)];
    new SplittableRandom(valueId).nextBytes(value);
    return ByteBuffer.wrap(value).putLong(valueId).array();
  }

  private int computePaddingBytes(long valueId) {
    if (valueId == reservedValueId) {
      return FlowControlSettings.DEFAULT.minReservedBytes();
    }
    if (valueId % LARGE_VALUE_INTERVAL != 0) {
      return (int) (valueId % Long.BYTES);
    }
    return valueId % SEPARATED_VALUE_INTERVAL == 0 ? SEPARATED_VALUE_BYTES : maxCachedValueBytes;
  }

  /** Returns the write that results in {@code value}. */
  Write decodeValue(VersionedValue value) {
    return value.typedValue() instanceof Value.Counter(long counter)
        ? new Write(getKeyNumber(value.key()), counter, true)
        : new Write(getKeyNumber(value.key()), decodeBytes(value.value()));
  }

  /** Returns the id of {@code value} after checking all its bytes. */
  private long decodeBytes(Optional<byte[]> value) {
    if (value.isEmpty()) {
      return TransactionRecord.ABSENT;
    }
    byte[] bytes = value.get();
    long valueId = bytes.length < Long.BYTES ? EMPTY_VALUE_ID : ByteBuffer.wrap(bytes).getLong();
    if (valueId < 0 || !Arrays.equals(bytes, encodeValue(valueId))) {
      throw new SimulationFailure(
          "a read returned bytes that nobody wrote: " + HexFormat.of().formatHex(bytes));
    }
    return valueId;
  }
}
