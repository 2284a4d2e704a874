package io.intervalkv.simulation.workload;

import io.intervalkv.bench.history.TransactionRecord;
import io.intervalkv.protocol.Key;
import io.intervalkv.simulation.runtime.Draws;
import io.intervalkv.simulation.runtime.SimulationFailure;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The keys of a workload, and the mapping between value ids and the bytes of values. */
final class DataSet {
  private static final long EMPTY_VALUE_ID = 0;
  private static final int LARGE_VALUE_INTERVAL = 12;

  private final List<Key> keys = new ArrayList<>();
  private final int maxCachedValueBytes;
  private long lastValueId;

  DataSet(int keyCount, int maxCachedValueBytes, RandomGenerator random) {
    this.maxCachedValueBytes = maxCachedValueBytes;
    // Some keys share a partition, and some differ only in their namespace.
    Set<Key> distinctKeys = new LinkedHashSet<>();
    while (distinctKeys.size() < keyCount) {
      Key key =
          Key.of(
              "p" + random.nextInt(2 * keyCount),
              Draws.drawElement(random, List.of("", "", "a", "aa")));
      distinctKeys.add(random.nextInt(8) == 0 ? key.withNamespace("other") : key);
    }
    keys.addAll(distinctKeys);
  }

  List<Key> getKeys() {
    return keys;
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
    byte[] value =
        new byte
            [Long.BYTES
                + (valueId % LARGE_VALUE_INTERVAL == 0
                    ? maxCachedValueBytes
                    : (int) (valueId % Long.BYTES))];
    new SplittableRandom(valueId).nextBytes(value);
    return ByteBuffer.wrap(value).putLong(valueId).array();
  }

  /** Returns the id of {@code value} after checking all its bytes. */
  long decodeValue(Optional<byte[]> value) {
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
