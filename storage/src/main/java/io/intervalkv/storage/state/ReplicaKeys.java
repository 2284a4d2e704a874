package io.intervalkv.storage.state;

import io.intervalkv.protocol.AttemptId;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.codec.BinaryReader;
import io.intervalkv.protocol.codec.MalformedDataException;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.EngineReader;
import io.intervalkv.storage.engine.KeySpace;
import io.intervalkv.storage.engine.StorageEngine;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Defines which engine keys belong to one replica. Immutable. */
record ReplicaKeys(int shardId, HashRange hashRange) {
  // The byte that follows the shard id in a metadata key.
  static final int POSITION = 0;
  static final int INSTALL_MARKER = 1;
  static final int BOUNDS = 2;
  static final int HEADER = 3;
  static final int VOTE = 4;
  static final int GC_QUEUE = 5;

  /** A deleted range of format version 4. No read trusts it, and its migration replaces it. */
  static final int RANGE_HINT = 6;

  static final int DELETED_RANGE = 7;
  static final int REPAIR = 8;
  private static final int END_TYPE = 0xFF;

  /** The shard id and the type. */
  static final int PREFIX_BYTES = Integer.BYTES + 1;

  /**
   * The engine's estimate for one range can be wrong by a block, or by a whole table that has only
   * range deletions, and these errors add up. See journal/bugs/size-of-many-namespaces.md.
   */
  private static final int MAX_MEASURED_NAMESPACE_COUNT = 256;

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

  /** Returns the size of the metadata keys of {@code type}, which is one of a snapshot. */
  static int getKeyBytes(int type) {
    return PREFIX_BYTES + (type == VOTE ? 3 * Long.BYTES : 0);
  }

  static long getFirstField(byte[] key) {
    return ByteBuffer.wrap(key).getLong(Integer.BYTES + 1);
  }

  byte @Nullable [] readMetadata(EngineReader reader, int type) {
    return reader.get(KeySpace.METADATA, createKey(type));
  }

  RetentionBounds readBounds(EngineReader reader) {
    byte[] value = readMetadata(reader, BOUNDS);
    return value == null
        ? RetentionBounds.INITIAL
        : RetentionBounds.decode(new BinaryReader(value));
  }

  long readAppliedIndex(EngineReader reader) {
    byte[] value = readMetadata(reader, POSITION);
    return value == null ? 0 : PositionFormat.decodePosition(value).position().index();
  }

  /** Returns the metadata keys of the types from {@code startType} up to {@code endType}. */
  KeyRange getMetadataRange(int startType, int endType) {
    return new KeyRange(KeySpace.METADATA, createKey(startType), createKey(endType));
  }

  /** Returns the bounds, the header and the votes. */
  KeyRange getSnapshotRange() {
    return getMetadataRange(BOUNDS, GC_QUEUE);
  }

  KeyRange getOutcomeRange() {
    return new KeyRange(KeySpace.OUTCOMES, createKey(0), createKey(END_TYPE));
  }

  /** Returns the ranges of {@link #findAllRanges} that hold no rows. */
  private List<KeyRange> listOtherRanges() {
    return List.of(getMetadataRange(BOUNDS, END_TYPE), getOutcomeRange());
  }

  /** Returns all data but the position and the marker. Rows need one range per namespace hash. */
  List<KeyRange> findAllRanges(EngineReader reader) {
    List<KeyRange> ranges = new ArrayList<>(listOtherRanges());
    try (EngineCursor cursor = reader.openCursor(KeySpace.ROWS)) {
      for (byte[] key = {};
          seekRow(cursor, key, RowFormat.END_KEY);
          key = ranges.getLast().endKey()) {
        ranges.add(
            RowFormat.createKeyRange(RowFormat.getNamespaceHash(cursor.getKey()), hashRange));
      }
    }
    return ranges;
  }

  /**
   * Moves {@code cursor} to this replica's first row from {@code startKey} up to {@code endKey}, by
   * a skip scan, and returns whether it exists. The cursor then ends with that row's namespace
   * hash, or at {@code endKey}.
   */
  boolean seekRow(EngineCursor cursor, byte[] startKey, byte[] endKey) {
    if (hashRange.start() == hashRange.end()) {
      return false;
    }
    int namespaceHash = startKey.length == 0 ? 0 : RowFormat.getNamespaceHash(startKey);
    while (true) {
      // The seek starts at this replica's rows, because those of another may be damaged.
      KeyRange range = RowFormat.createKeyRange(namespaceHash, hashRange);
      byte[] seekKey =
          Arrays.compareUnsigned(startKey, range.startKey()) > 0 ? startKey : range.startKey();
      byte[] seekEndKey =
          Arrays.compareUnsigned(endKey, range.endKey()) < 0 ? endKey : range.endKey();
      if (Arrays.compareUnsigned(seekKey, seekEndKey) < 0 && cursor.seek(seekKey, seekEndKey)) {
        return true;
      }
      byte[] nextKey = RowFormat.encodePrefix(namespaceHash + 1, hashRange.start());
      if (namespaceHash == -1
          || Arrays.compareUnsigned(nextKey, endKey) >= 0
          || !cursor.seek(nextKey, endKey)) {
        return false;
      }
      namespaceHash = RowFormat.getNamespaceHash(cursor.getKey());
    }
  }

  /**
   * Returns about the size of this replica's data. Blocks.
   *
   * @param hashShare its share of the hash positions of the store's replicas, which is taken as its
   *     share of the rows if they have too many namespaces
   */
  long estimateSizeBytes(StorageEngine engine, double hashShare) {
    if (!hasManyNamespaces(engine)) {
      return estimateBytes(engine, findAllRanges(engine));
    }
    KeyRange allRows = new KeyRange(KeySpace.ROWS, new byte[0], RowFormat.END_KEY);
    return estimateBytes(engine, listOtherRanges())
        + (long) (hashShare * estimateBytes(engine, List.of(allRows)));
  }

  private static boolean hasManyNamespaces(EngineReader reader) {
    try (EngineCursor cursor = reader.openCursor(KeySpace.ROWS)) {
      byte[] key = {};
      for (int count = 0; count <= MAX_MEASURED_NAMESPACE_COUNT; count++) {
        if (!cursor.seek(key, RowFormat.END_KEY)) {
          return false;
        }
        int namespaceHash = RowFormat.getNamespaceHash(cursor.getKey());
        key =
            RowFormat.createKeyRange(namespaceHash, new HashRange(0, HashRange.SPACE_SIZE))
                .endKey();
      }
      return true;
    }
  }

  private static long estimateBytes(StorageEngine engine, List<KeyRange> ranges) {
    long sizeBytes = 0;
    for (KeyRange range : ranges) {
      sizeBytes += engine.estimateStoredBytes(range.keySpace(), range.startKey(), range.endKey());
      if (range.keySpace() == KeySpace.ROWS) {
        sizeBytes +=
            engine.estimateStoredBytes(KeySpace.LARGE_ROWS, range.startKey(), range.endKey());
      }
    }
    return sizeBytes;
  }

  /** Returns whether {@code key} is a valid row key of this replica. */
  boolean isRowKey(byte[] key) {
    return RowFormat.isValidRowKey(key) && hashRange.contains(RowFormat.getHashPosition(key));
  }

  /**
   * Throws {@link MalformedDataException} unless a repair of this replica can cover this range of
   * its rows or outcomes.
   */
  KeyRange checkRepairRange(KeySpace keySpace, byte[] startKey, byte[] endKey) {
    KeyRange outcomes = getOutcomeRange();
    boolean isValid =
        keySpace == KeySpace.ROWS
            ? (startKey.length == 0 || isRowKey(startKey))
                && (Arrays.equals(endKey, RowFormat.END_KEY) || isRowKey(endKey))
            : outcomes.contains(keySpace, startKey)
                && Arrays.compareUnsigned(endKey, outcomes.endKey()) <= 0
                && Math.max(startKey.length, endKey.length) <= OutcomeFormat.KEY_BYTES;
    if (!isValid || Arrays.compareUnsigned(startKey, endKey) >= 0) {
      throw new MalformedDataException("a range of %s is invalid for %s".formatted(keySpace, this));
    }
    return new KeyRange(keySpace, startKey, endKey);
  }
}
