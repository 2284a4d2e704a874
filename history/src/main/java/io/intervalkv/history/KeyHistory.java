package io.intervalkv.history;

import static io.intervalkv.history.TransactionRecord.ABSENT;
import static io.intervalkv.history.TransactionRecord.NEVER;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The committed writes of one key in version order. Index -1 is the state before all of them. */
final class KeyHistory {
  private static final int VERSION = 0;
  private static final int VALUE_ID = 1;
  private static final int WRITER_ID = 2;

  /** The earliest acknowledgement of this write or a later one, which ascends with the index. */
  private static final int ACKNOWLEDGEMENT_TIME = 3;

  private static final int FIELD_COUNT = 4;
  private static final long SEVERAL_WRITERS = Long.MIN_VALUE;
  private static final long[] NO_FIELDS = {};

  private long[] fields = NO_FIELDS;
  private int writeCount;
  private long initialVersion;
  private long initialValueId = ABSENT;

  /** Has bit {@code index + 1} for each state that is a counter; null if there is none. */
  private @Nullable BitSet counterStates;

  /** Whether adds make the counter values depend on an unknown attempt or initial row. */
  boolean hasUnknownCounterValues;

  /** Appends a write. The version of {@code writer} must not be below that of any earlier write. */
  void appendWrite(PackedTransaction writer, long valueId, boolean isCounter) {
    if (isCounter) {
      markCounter(writeCount);
    }
    int offset = writeCount++ * FIELD_COUNT;
    if (offset == fields.length) {
      fields = Arrays.copyOf(fields, Math.max(FIELD_COUNT, 2 * offset));
    }
    fields[offset + VERSION] = writer.commitVersion;
    fields[offset + VALUE_ID] = valueId;
    fields[offset + WRITER_ID] = writer.id;
    fields[offset + ACKNOWLEDGEMENT_TIME] = writer.acknowledgementTime;
  }

  /** Records that one more add is included in the last write. */
  void shareLastWrite(PackedTransaction adder) {
    int offset = (writeCount - 1) * FIELD_COUNT;
    fields[offset + WRITER_ID] = SEVERAL_WRITERS;
    fields[offset + ACKNOWLEDGEMENT_TIME] =
        Math.min(fields[offset + ACKNOWLEDGEMENT_TIME], adder.acknowledgementTime);
  }

  private void markCounter(int index) {
    counterStates = counterStates == null ? new BitSet() : counterStates;
    counterStates.set(index + 1);
  }

  boolean isCounter(int index) {
    return counterStates != null && counterStates.get(index + 1);
  }

  /** Returns the lowest version from {@code minVersion} at which {@code add} fails. */
  long findFailingVersion(TransactionRecord.Add add, long minVersion) {
    return findMatchingVersion(
        minVersion,
        index -> !isCounter(index) || !add.isAllowedAt(BigInteger.valueOf(getValueId(index))));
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
  void inferInitialRow(long version, long valueId, boolean isCounter) {
    if (initialVersion == 0 && version > 0 && version < getVersion(0)) {
      initialVersion = version;
      initialValueId = valueId;
      if (isCounter) {
        markCounter(-1);
      }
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
    return findMatchingVersion(
        minVersion, index -> getValueId(index) == ABSENT && !isCounter(index));
  }

  private long findMatchingVersion(long minVersion, IntPredicate isMatchingIndex) {
    int index = findIndex(minVersion);
    while (index < writeCount && !isMatchingIndex.test(index)) {
      index++;
    }
    return Math.max(minVersion, getVersion(index));
  }

  String describeWrite(int index) {
    if (index < 0) {
      return "the initial state";
    }
    return getWriterId(index) == SEVERAL_WRITERS
        ? "version %d of several adds".formatted(getVersion(index))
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
