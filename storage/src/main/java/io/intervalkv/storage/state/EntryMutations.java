package io.intervalkv.storage.state;

import io.intervalkv.protocol.InvariantViolationError;
import io.intervalkv.protocol.codec.Encodable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The calls to {@link ShardState} during the entry that is being applied. Rows refer to their
 * source arrays, so that each value is copied only once, into the {@link RowBuffer}.
 */
final class EntryMutations {
  private static final int INITIAL_CAPACITY = 16;

  /** The row objects beyond this count, which only a bulk load needs, are not kept for reuse. */
  private static final int MAX_RETAINED_ROW_COUNT = 1024;

  private final List<RowSlice> rows = new ArrayList<>();
  private int rowCount;
  private final List<OutcomeClass> outcomeClasses = new ArrayList<>();
  private final AttemptIdArray outcomeIds = new AttemptIdArray(INITIAL_CAPACITY);
  private long[] outcomeVersions = new long[INITIAL_CAPACITY];
  private @Nullable Encodable header;

  /** Adds a row of the replica with {@code keys}, and returns it. The caller must set its value. */
  RowSlice addRow(
      ReplicaKeys keys, byte[] keyArray, int keyOffset, long version, long previousVersion) {
    if (rowCount == rows.size()) {
      rows.add(new RowSlice());
    }
    RowSlice row = rows.get(rowCount);
    row.key.wrapBytes(keyArray, keyOffset);
    if (previousVersion < 0
        || previousVersion >= version
        || !keys.hashRange().contains(row.key.computeHashPosition())) {
      throw new InvariantViolationError(
          "invalid row for %s: key=%s, version=%d, previousVersion=%d"
              .formatted(keys, row.key.toKey(), version, previousVersion));
    }
    row.version = version;
    row.previousVersion = previousVersion;
    rowCount++;
    return row;
  }

  void addOutcome(
      OutcomeClass outcomeClass, long creationMicros, long nonce, int homePosition, long version) {
    int index = outcomeClasses.size();
    if (index == outcomeVersions.length) {
      outcomeVersions = Arrays.copyOf(outcomeVersions, 2 * index);
    }
    outcomeClasses.add(outcomeClass);
    outcomeIds.setId(index, creationMicros, nonce, homePosition);
    outcomeVersions[index] = version;
  }

  void setHeader(Encodable newHeader) {
    header = newHeader;
  }

  /** Adds all mutations to {@code buffer}, and removes them here. */
  void moveToBuffer(MutationBuffer buffer) {
    for (int index = 0; index < rowCount; index++) {
      buffer.addRow(rows.get(index));
    }
    for (int index = 0; index < outcomeClasses.size(); index++) {
      buffer.outcomes.addRecord(
          outcomeClasses.get(index),
          outcomeIds.getCreationMicros(index),
          outcomeIds.getNonce(index),
          outcomeIds.getHomePosition(index),
          outcomeVersions[index]);
      buffer.sizeBytes += OutcomeBuffer.RECORD_BYTES;
    }
    if (header != null) {
      buffer.header = header;
    }
    clearMutations();
  }

  void clearMutations() {
    for (int index = 0; index < rowCount; index++) {
      rows.get(index).releaseArrays();
    }
    if (rowCount > MAX_RETAINED_ROW_COUNT) {
      rows.subList(MAX_RETAINED_ROW_COUNT, rowCount).clear();
    }
    rowCount = 0;
    outcomeClasses.clear();
    header = null;
  }
}
