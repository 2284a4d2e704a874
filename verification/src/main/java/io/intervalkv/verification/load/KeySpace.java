package io.intervalkv.verification.load;

import io.intervalkv.client.Value;
import io.intervalkv.client.VersionedValue;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.ClusterMap;
import io.intervalkv.verification.history.Attempt.Read;
import io.intervalkv.verification.history.KeyNames;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Converts the key names and amounts of a record to the keys and values of one run, and back. */
record KeySpace(String namespace, ClusterMap clusterMap) {
  static final int MAX_KEY_BYTES = 4096;
  static final int MAX_VALUE_BYTES = 4 << 20;

  private static final int HEADER_BYTES = 2 * Long.BYTES;

  Key createKey(String name) {
    int separatorIndex = name.indexOf(KeyNames.SORT_SEPARATOR);
    Key key =
        separatorIndex < 0
            ? Key.of(name)
            : Key.of(name.substring(0, separatorIndex), name.substring(separatorIndex + 1));
    return key.withNamespace(KeyNames.hasInvariant(name) ? getInvariantNamespace() : namespace);
  }

  /** The keys with invariants have their own namespace, which stays small enough to enumerate. */
  String getInvariantNamespace() {
    return namespace + "-invariants";
  }

  static String getName(Key key) {
    String sort = new String(key.getSort(), StandardCharsets.UTF_8);
    return new String(key.getPartition(), StandardCharsets.UTF_8)
        + (sort.isEmpty() ? "" : KeyNames.SORT_SEPARATOR + sort);
  }

  int getShardId(String name) {
    return clusterMap.findShard(createKey(name).getHashPosition()).shardId();
  }

  /** Returns the header and a padding that depends on all arguments, so that any change shows. */
  static byte[] encodeValue(String name, long writerId, long amount) {
    SplittableRandom random = new SplittableRandom((writerId * 31 + amount) * 31 + name.hashCode());
    byte[] value = new byte[pickValueSize(name, random)];
    random.nextBytes(value);
    ByteBuffer.wrap(value).putLong(writerId).putLong(amount);
    return value;
  }

  private static int pickValueSize(String name, SplittableRandom random) {
    if (name.startsWith(KeyNames.LARGE_PREFIX)) {
      return random.nextInt(4) == 0 ? MAX_VALUE_BYTES : random.nextInt(40_000, MAX_VALUE_BYTES / 4);
    }
    int maxPaddingBytes = random.nextInt(200) == 0 ? 40_000 : 200;
    return HEADER_BYTES + random.nextInt(Long.BYTES, maxPaddingBytes);
  }

  Read decodeRead(String name, VersionedValue versioned) {
    long writerId = Read.ABSENT;
    long amount = 0;
    if (versioned.typedValue() instanceof Value.Counter(long counter)) {
      writerId = Read.COUNTER;
      amount = counter;
    } else if (versioned.typedValue() instanceof Value.Bytes(byte[] value)) {
      ByteBuffer header = ByteBuffer.wrap(Arrays.copyOf(value, HEADER_BYTES));
      writerId = header.getLong();
      amount = header.getLong();
      if (!Arrays.equals(value, encodeValue(name, writerId, amount))) {
        writerId = Read.CORRUPT;
      }
    }
    return new Read(
        name,
        getShardId(name),
        writerId,
        amount,
        versioned.writeVersion(),
        versioned.validFrom(),
        versioned.validThrough());
  }
}
