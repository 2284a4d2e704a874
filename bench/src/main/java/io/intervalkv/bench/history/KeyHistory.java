package io.intervalkv.bench.history;

import static io.intervalkv.bench.history.TransactionRecord.ABSENT;
import static io.intervalkv.bench.history.TransactionRecord.NEVER;

import java.util.Arrays;
import java.util.function.IntPredicate;

/** The committed writes of one key in version order. Index -1 is the state before all of them. */
final class KeyHistory {
  private static final int VERSION = 0;
  private static final int VALUE_ID = 1;
  private static final int WRITER_ID = 2;

  /** The earliest acknowledgement of this write or a later one, which ascends with the index. */
  private static final int ACKNOWLEDGEMENT_TIME = 3;

  private static final int FIELD_COUNT = 4;
  private static final long[] NO_FIELDS = {};

  private long[] fields = NO_FIELDS;
  private int writeCount;
  private long initialVersion;
  private long initialValueId = ABSENT;

  /** Appends a write. The version of {@code writer} must not be below that of any earlier write. */
  void appendWrite(PackedTransaction writer, long valueId) {
    int offset = writeCount++ * FIELD_COUNT;
    if (offset == fields.length) {
      fields = Arrays.copyOf(fields, Math.max(FIELD_COUNT, 2 * offset));
    }
    fields[offset + VERSION] = writer.commitVersion;
    fields[offset + VALUE_ID] = valueId;
    fields[offset + WRITER_ID] = writer.id;
    fields[offset + ACKNOWLEDGEMENT_TIME] = writer.acknowledgementTime;
  }

  /**
   * Must be called after the last write was appended, and before {@link #findAcknowledgedIndex}.
   */
  void propagateAcknowledgements() {
    long earliestTime = NEVER;
    for (int index = writeCount - 1; index >= 0; index--) {
      earliestTime = Math.min(earliestTime, getField(index, ACKNOWLEDGEMENT_TIME));
      fields[index * FIELD_COUNT + ACKNOWLEDGEMENT_TIME] = earliestTime;
    }
  }

  /** Sets the row that existed before the history, unless one is set or the row is too new. */
  void inferInitialRow(long version, long valueId) {
    if (initialVersion == 0 && version > 0 && version < getVersion(0)) {
      initialVersion = version;
      initialValueId = valueId;
    }
  }

  /** Returns {@link Long#MAX_VALUE} for the index after the last write. */
  long getVersion(int index) {
    if (index < 0) {
      return initialVersion;
    }
    return index < writeCount ? getField(index, VERSION) : Long.MAX_VALUE;
  }

  long getValueId(int index) {
    return index < 0 ? initialValueId : getField(index, VALUE_ID);
  }

  long getWriterId(int index) {
    return getField(index, WRITER_ID);
  }

  /** Returns the index of the latest write at or below {@code version}. */
  int findIndex(long version) {
    return findLastIndex(index -> getField(index, VERSION) <= version);
  }

  /** Returns the index of the latest write that was acknowledged before {@code time}. */
  int findAcknowledgedIndex(long time) {
    return findLastIndex(index -> getField(index, ACKNOWLEDGEMENT_TIME) < time);
  }

  /**
   * Returns the lowest version from {@code minVersion} at which a read may return {@code
   * writeVersion}, or {@link Long#MAX_VALUE}. Write version 0 matches every period of absence,
   * because a tombstone may have been collected.
   */
  long findValidVersion(long writeVersion, long minVersion) {
    if (writeVersion > 0) {
      long version = Math.max(writeVersion, minVersion);
      return getVersion(findIndex(version)) == writeVersion ? version : Long.MAX_VALUE;
    }
    int index = findIndex(minVersion);
    while (index < writeCount && getValueId(index) != ABSENT) {
      index++;
    }
    return Math.max(minVersion, getVersion(index));
  }

  String describeWrite(int index) {
    return index < 0
        ? "the initial state"
        : "version %d of transaction %d".formatted(getVersion(index), getWriterId(index));
  }

  private long getField(int index, int field) {
    return fields[index * FIELD_COUNT + field];
  }

  /** Searches for the end of the prefix of writes that satisfy {@code predicate}. */
  private int findLastIndex(IntPredicate predicate) {
    int low = 0;
    int high = writeCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (predicate.test(middle)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }
}
