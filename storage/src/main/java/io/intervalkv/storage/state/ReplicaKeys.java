package io.intervalkv.storage.state;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.EngineReader;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.StorageEngine;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Defines which engine keys belong to one replica. Immutable. */
record ReplicaKeys(int shardId, HashRange hashRange) {
  // The byte that follows the shard id in a metadata key. A snapshot holds BOUNDS and later types.
  static final int POSITION = 0;
  static final int INSTALL_MARKER = 1;
  static final int BOUNDS = 2;
  static final int HEADER = 3;
  static final int VOTE = 4;
  static final int GC_QUEUE = 5;

  /** A deleted range of format version 4. No read trusts it, and a probe replaces it. */
  static final int RANGE_HINT = 6;

  static final int DELETED_RANGE = 7;
  private static final int END_TYPE = 0xFF;

  /** The shard id and the type. */
  static final int PREFIX_BYTES = Integer.BYTES + 1;

  /** Returns the shard id, the {@code type} byte and the big-endian {@code fields}. */
  byte[] createKey(int type, long... fields) {
    ByteBuffer buffer = ByteBuffer.allocate(PREFIX_BYTES + fields.length * Long.BYTES);
    buffer.putInt(shardId).put((byte) type);
    for (long field : fields) {
      buffer.putLong(field);
    }
    return buffer.array();
  }

  /** Returns the lowest metadata key of {@code shardId}. */
  static byte[] createPositionKey(int shardId) {
    return new ReplicaKeys(shardId, HashRange.EMPTY).createKey(POSITION);
  }

  byte[] createVoteKey(AttemptId id) {
    return createKey(
        VOTE, id.creationMicros(), id.nonce(), Integer.toUnsignedLong(id.homePosition()));
  }

  static AttemptId getVoteId(byte[] voteKey) {
    ByteBuffer buffer = ByteBuffer.wrap(voteKey).position(PREFIX_BYTES);
    return new AttemptId(buffer.getLong(), buffer.getLong(), (int) buffer.getLong());
  }

  static int getType(byte[] key) {
    return key[Integer.BYTES];
  }

  /** Returns the size of the metadata keys of {@code type}, other than a range. */
  static int getKeyBytes(int type) {
    int fieldCount =
        switch (type) {
          case VOTE -> 3;
          case GC_QUEUE -> 2;
          default -> 0;
        };
    return PREFIX_BYTES + fieldCount * Long.BYTES;
  }

  static long getFirstField(byte[] key) {
    return ByteBuffer.wrap(key).getLong(Integer.BYTES + 1);
  }

  /** Returns the ranges of a snapshot, other than rows. */
  List<KeyRange> getFixedRanges() {
    return List.of(
        new KeyRange(KeySpace.METADATA, createKey(BOUNDS), createKey(END_TYPE)),
        new KeyRange(KeySpace.OUTCOMES, createKey(0), createKey(END_TYPE)));
  }

  /** Returns the ranges of a snapshot. Rows need one per namespace hash, found by a skip scan. */
  List<KeyRange> findAllRanges(EngineReader reader) {
    List<KeyRange> ranges = new ArrayList<>(getFixedRanges());
    if (hashRange.start() == hashRange.end()) {
      return ranges;
    }
    try (EngineCursor cursor = reader.openCursor(KeySpace.ROWS)) {
      // Starts at this replica's rows, because those of another may be damaged.
      byte[] startKey = RowFormat.createKeyRange(0, hashRange).startKey();
      while (cursor.seek(startKey, RowFormat.END_KEY)) {
        int namespaceHash = RowFormat.getNamespaceHash(cursor.getKey());
        KeyRange range = RowFormat.createKeyRange(namespaceHash, hashRange);
        if (cursor.seek(range.startKey(), range.endKey())) {
          ranges.add(range);
        }
        if (namespaceHash == -1) {
          break;
        }
        startKey = RowFormat.encodePrefix(namespaceHash + 1, 0);
      }
    }
    return ranges;
  }

  boolean isSnapshotKey(KeySpace keySpace, byte[] key) {
    if (key.length > StorageEngine.MAX_KEY_BYTES) {
      return false;
    }
    if (keySpace == KeySpace.ROWS) {
      return key.length >= RowFormat.MIN_KEY_BYTES
          && hashRange.contains(RowFormat.getHashPosition(key))
          && RowFormat.createKeyRange(RowFormat.getNamespaceHash(key), hashRange)
              .contains(keySpace, key);
    }
    return getFixedRanges().stream().anyMatch(range -> range.contains(keySpace, key));
  }
}
