package io.intervalkv.storage.state;

import io.intervalkv.protocol.InvariantViolationError;
import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.codec.Encodable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The calls to {@link ShardState} during the entry that is being applied, in arrays of primitives.
 * Rows refer to their source arrays, so that each value is copied only once, into the {@link
 * RowBuffer}.
 */
@SuppressWarnings("EnumOrdinal")
final class EntryMutations {
  private static final int INITIAL_CAPACITY = 16;

  /** A larger array, which only a bulk load needs, is not kept for reuse. */
  private static final int MAX_RETAINED_ROW_COUNT = 1024;

  // The fields of a row. Each pair has two integers.
  private static final int VERSION = 0;
  private static final int PREVIOUS_VERSION = 1;
  private static final int KEY_SOURCE_AND_OFFSET = 2;
  private static final int VALUE_SOURCE_AND_OFFSET = 3;
  private static final int VALUE_LENGTH_AND_HASH = 4;
  private static final int KEY_HASH = 5;
  private static final int ROW_FIELD_COUNT = 6;

  // The fields of an outcome, after its version.
  private static final int CREATION_MICROS = 1;
  private static final int NONCE = 2;
  private static final int HOME_AND_CLASS = 3;
  private static final int OUTCOME_FIELD_COUNT = 4;

  private static final OutcomeClass[] OUTCOME_CLASSES = OutcomeClass.values();

  private final List<byte[]> sources = new ArrayList<>();
  private long[] rowFields = new long[ROW_FIELD_COUNT * INITIAL_CAPACITY];
  private int rowEndOffset;
  private long[] outcomeFields = new long[OUTCOME_FIELD_COUNT * INITIAL_CAPACITY];
  private int outcomeEndOffset;
  private @Nullable Encodable header;

  /** Replaced after each entry, because a store of a new array into an old object costs a fence. */
  private RowSlice row = new RowSlice();

  /** Adds a row of the replica with {@code keys}. See {@link ShardState#putRow}. */
  void addRow(
      ReplicaKeys keys, Key key, long version, byte @Nullable [] value, long previousVersion) {
    byte[] keyArray = key.encodeToBytes();
    if (value == null) {
      addRow(keys, keyArray, 0, keyArray, 0, StoredRow.ABSENT, version, previousVersion);
    } else {
      addRow(keys, keyArray, 0, value, 0, value.length, version, previousVersion);
    }
  }

  /** Adds a row of the replica with {@code keys}. See {@link ShardState#putEncodedRow}. */
  void addRow(
      ReplicaKeys keys,
      byte[] keyArray,
      int keyOffset,
      byte[] valueArray,
      int valueOffset,
      int valueLength,
      long version,
      long previousVersion) {
    EncodedKey key = row.key.wrapBytes(keyArray, keyOffset);
    int hashPosition = key.computeHashPosition();
    if (previousVersion < 0
        || previousVersion >= version
        || !keys.hashRange().contains(hashPosition)) {
      throw new InvariantViolationError(
          "invalid row for %s: key=%s, version=%d, previousVersion=%d"
              .formatted(keys, key.toKey(), version, previousVersion));
    }
    int offset = rowEndOffset;
    if (offset == rowFields.length) {
      rowFields = Arrays.copyOf(rowFields, 2 * offset);
    }
    rowFields[offset + VERSION] = version;
    rowFields[offset + PREVIOUS_VERSION] = previousVersion;
    rowFields[offset + KEY_SOURCE_AND_OFFSET] = packPair(addSource(keyArray), keyOffset);
    rowFields[offset + VALUE_SOURCE_AND_OFFSET] = packPair(addSource(valueArray), valueOffset);
    rowFields[offset + VALUE_LENGTH_AND_HASH] =
        packPair(valueLength, RowBuffer.computeHash(key, hashPosition));
    rowFields[offset + KEY_HASH] = key.computeKeyHash();
    rowEndOffset += ROW_FIELD_COUNT;
  }

  /**
   * Returns the index of {@code array} in {@link #sources}. Most rows share their predecessor's.
   */
  @SuppressWarnings("ReferenceEquality") // An equal array would only be added again.
  private int addSource(byte[] array) {
    if (sources.isEmpty() || sources.getLast() != array) {
      sources.add(array);
    }
    return sources.size() - 1;
  }

  void addOutcome(
      OutcomeClass outcomeClass, long creationMicros, long nonce, int homePosition, long version) {
    int offset = outcomeEndOffset;
    if (offset == outcomeFields.length) {
      outcomeFields = Arrays.copyOf(outcomeFields, 2 * offset);
    }
    outcomeFields[offset + VERSION] = version;
    outcomeFields[offset + CREATION_MICROS] = creationMicros;
    outcomeFields[offset + NONCE] = nonce;
    outcomeFields[offset + HOME_AND_CLASS] = packPair(homePosition, outcomeClass.ordinal());
    outcomeEndOffset += OUTCOME_FIELD_COUNT;
  }

  void setHeader(Encodable newHeader) {
    header = newHeader;
  }

  void addRowsToFilter(KeyFilter filter) {
    for (int offset = 0; offset < rowEndOffset; offset += ROW_FIELD_COUNT) {
      filter.prefetchRow((int) rowFields[offset + KEY_HASH]);
    }
    for (int offset = 0; offset < rowEndOffset; offset += ROW_FIELD_COUNT) {
      filter.addRow(
          (int) rowFields[offset + KEY_HASH],
          getFirst(rowFields[offset + VALUE_LENGTH_AND_HASH]) == StoredRow.ABSENT);
    }
  }

  /** Adds all mutations to {@code buffer}, and removes them here. */
  void moveToBuffer(MutationBuffer buffer) {
    for (int offset = 0; offset < rowEndOffset; offset += ROW_FIELD_COUNT) {
      buffer.rows.prefetchSlot(getSecond(rowFields[offset + VALUE_LENGTH_AND_HASH]));
    }
    for (int offset = 0; offset < rowEndOffset; offset += ROW_FIELD_COUNT) {
      long key = rowFields[offset + KEY_SOURCE_AND_OFFSET];
      long value = rowFields[offset + VALUE_SOURCE_AND_OFFSET];
      long lengthAndHash = rowFields[offset + VALUE_LENGTH_AND_HASH];
      row.key.wrapBytes(sources.get(getFirst(key)), getSecond(key));
      row.version = rowFields[offset + VERSION];
      row.previousVersion = rowFields[offset + PREVIOUS_VERSION];
      row.setValue(sources.get(getFirst(value)), getSecond(value), getFirst(lengthAndHash));
      buffer.addRow(row, getSecond(lengthAndHash));
    }
    for (int offset = 0; offset < outcomeEndOffset; offset += OUTCOME_FIELD_COUNT) {
      long homeAndClass = outcomeFields[offset + HOME_AND_CLASS];
      buffer.outcomes.addRecord(
          OUTCOME_CLASSES[getSecond(homeAndClass)],
          outcomeFields[offset + CREATION_MICROS],
          outcomeFields[offset + NONCE],
          getFirst(homeAndClass),
          outcomeFields[offset + VERSION]);
      buffer.sizeBytes += OutcomeBuffer.RECORD_BYTES;
    }
    if (header != null) {
      buffer.header = header;
    }
    clearMutations();
  }

  void clearMutations() {
    if (rowEndOffset > ROW_FIELD_COUNT * MAX_RETAINED_ROW_COUNT) {
      rowFields = new long[ROW_FIELD_COUNT * MAX_RETAINED_ROW_COUNT];
    }
    if (rowEndOffset > 0) {
      row = new RowSlice();
      sources.clear();
    }
    rowEndOffset = 0;
    outcomeEndOffset = 0;
    header = null;
  }

  private static long packPair(int first, int second) {
    return ((long) first << Integer.SIZE) | Integer.toUnsignedLong(second);
  }

  private static int getFirst(long pair) {
    return (int) (pair >>> Integer.SIZE);
  }

  private static int getSecond(long pair) {
    return (int) pair;
  }
}
