package io.intervalkv.storage.state;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.message.ScannedRow;
import io.intervalkv.storage.engine.EngineCursor;
import java.util.ArrayList;
import java.util.List;

/** Reads one page of a range of rows at one version. Runs on a reader thread. */
final class RangeReader {
  /** The cost of visiting a row, in addition to its bytes, which bounds pages of tombstones. */
  private static final int ROW_OVERHEAD_BYTES = 32;

  private final EngineCursor cursor;
  private final long version;
  private final PageLimits limits;
  private final List<ScannedRow> rows = new ArrayList<>();
  private long maxVersion;
  private long visitedBytes;

  RangeReader(EngineCursor cursor, long version, PageLimits limits) {
    this.cursor = cursor;
    this.version = version;
    this.limits = limits;
  }

  /** Returns the lowest version above {@code version} of any row in {@code range}, or 0. */
  static long findNextVersion(EngineCursor cursor, KeyRange range, long version) {
    long nextVersion = 0;
    for (boolean isValid = cursor.seek(range.startKey(), range.endKey());
        isValid;
        isValid = cursor.next()) {
      long rowVersion = RowFormat.getVersion(cursor.getKey());
      if (rowVersion > version && (nextVersion == 0 || rowVersion < nextVersion)) {
        nextVersion = rowVersion;
      }
    }
    return nextVersion;
  }

  /** Reads the rows of {@code namespace} in {@code range}, in ascending order. */
  RowPage readForward(KeyRange range, String namespace) {
    boolean isValid = cursor.seek(range.startKey(), range.endKey());
    while (isValid) {
      byte[] rowKey = cursor.getKey();
      byte[] userKey = RowFormat.getUserKey(rowKey);
      Key key = RowFormat.decodeUserKey(userKey);
      // Namespaces whose hashes collide share a range.
      boolean isSelected = key.getNamespace().equals(namespace);
      if (RowFormat.getVersion(rowKey) > version) {
        isValid = cursor.seek(RowFormat.encodeRowKey(userKey, version), range.endKey());
      }
      if (isValid && RowFormat.hasSameUserKey(cursor.getKey(), rowKey)) {
        if (isSelected) {
          addCurrentRow(key);
        }
        isValid = cursor.next();
        if (isValid && RowFormat.hasSameUserKey(cursor.getKey(), rowKey)) {
          isValid = cursor.seek(RowFormat.encodeRowKey(userKey, 0), range.endKey());
        }
      }
      if (isSelected && finishKey(key) && isValid) {
        return new RowPage(rows, key, maxVersion);
      }
    }
    return new RowPage(rows, null, maxVersion);
  }

  /** Reads the rows in {@code range}, which lies in one partition, in descending order. */
  RowPage readReverse(KeyRange range) {
    boolean isValid = cursor.seekLast(range.startKey(), range.endKey());
    while (isValid) {
      byte[] userKey = RowFormat.getUserKey(cursor.getKey());
      Key key = RowFormat.decodeUserKey(userKey);
      if (cursor.seek(
          RowFormat.encodeRowKey(userKey, version), RowFormat.encodeRowKey(userKey, 0))) {
        addCurrentRow(key);
      }
      isValid = cursor.seekLast(range.startKey(), userKey);
      if (finishKey(key) && isValid) {
        return new RowPage(rows, key, maxVersion);
      }
    }
    return new RowPage(rows, null, maxVersion);
  }

  private void addCurrentRow(Key key) {
    long rowVersion = RowFormat.getVersion(cursor.getKey());
    maxVersion = Math.max(maxVersion, rowVersion);
    byte[] rowValue = cursor.getValue();
    visitedBytes += rowValue.length;
    if (!RowFormat.isTombstone(rowValue)) {
      rows.add(new ScannedRow(key, rowVersion, RowFormat.decodeValue(rowValue)));
    }
  }

  /** Accounts for a visited key, and returns whether the page is full. */
  private boolean finishKey(Key key) {
    visitedBytes += ROW_OVERHEAD_BYTES + key.getSizeBytes();
    return rows.size() >= limits.maxRowCount() || visitedBytes >= limits.targetBytes();
  }
}
