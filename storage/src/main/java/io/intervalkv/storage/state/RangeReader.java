package io.intervalkv.storage.state;

import io.intervalkv.protocol.Key;
import io.intervalkv.protocol.cluster.HashRange;
import io.intervalkv.protocol.message.ScannedRow;
import io.intervalkv.storage.engine.EngineCursor;
import io.intervalkv.storage.engine.KeySpace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

  /** The key with which the page became full, or null. */
  private @Nullable Key limitKey;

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
      byte[] rowKey = cursor.getKey();
      if (RowFormat.getVersion(rowKey) > version) {
        VersionChain chain = new VersionChain(rowKey, cursor.getValue());
        do {
          if (nextVersion == 0 || chain.getVersion() < nextVersion) {
            nextVersion = chain.getVersion();
          }
        } while (chain.moveToOlder() && chain.getVersion() > version);
      }
    }
    return nextVersion;
  }

  /**
   * Reads the rows of {@code namespace}, or of any if it is null, in {@code range}, in ascending
   * order.
   */
  RowPage readForward(KeyRange range, @Nullable String namespace) {
    boolean isValid = cursor.seek(range.startKey(), range.endKey());
    while (isValid) {
      byte[] rowKey = cursor.getKey();
      byte[] userKey = RowFormat.getUserKey(rowKey);
      Key key = RowFormat.decodeUserKey(userKey);
      // Namespaces whose hashes collide share a range.
      boolean isSelected = namespace == null || key.getNamespace().equals(namespace);
      boolean isPositionKept = !isSelected || addRowOfCurrentKey(key, rowKey);
      isValid = isPositionKept && cursor.next();
      if (!isPositionKept || (isValid && RowFormat.hasSameUserKey(cursor.getKey(), rowKey))) {
        isValid = cursor.seek(RowFormat.encodeRowKey(userKey, 0), range.endKey());
      }
      if (isSelected && finishKey(key) && isValid) {
        return new RowPage(rows, key, maxVersion);
      }
    }
    return new RowPage(rows, null, maxVersion);
  }

  /** Reads the rows in {@code hashRange} after {@code afterKey}, by ascending namespace hash. */
  RowPage readAllNamespaces(HashRange hashRange, @Nullable Key afterKey) {
    byte[] position =
        afterKey == null
            ? RowFormat.encodePrefix(0, 0)
            : RowFormat.encodeRowKey(RowFormat.encodeUserKey(afterKey), 0);
    while (cursor.seek(position, RowFormat.END_KEY)) {
      int namespaceHash = RowFormat.getNamespaceHash(cursor.getKey());
      KeyRange range = RowFormat.createKeyRange(namespaceHash, hashRange);
      if (Arrays.compareUnsigned(position, range.startKey()) > 0) {
        range = new KeyRange(KeySpace.ROWS, position, range.endKey());
      }
      readForward(range, null);
      if (limitKey != null || namespaceHash == -1) {
        break;
      }
      position = RowFormat.encodePrefix(namespaceHash + 1, 0);
    }
    return new RowPage(rows, limitKey, maxVersion);
  }

  /** Reads the rows in {@code range}, which lies in one partition, in descending order. */
  RowPage readReverse(KeyRange range) {
    boolean isValid = cursor.seekLast(range.startKey(), range.endKey());
    while (isValid) {
      byte[] userKey = RowFormat.getUserKey(cursor.getKey());
      Key key = RowFormat.decodeUserKey(userKey);
      addRow(key, RowLookup.seekVersion(cursor, userKey, version));
      isValid = cursor.seekLast(range.startKey(), userKey);
      if (finishKey(key) && isValid) {
        return new RowPage(rows, key, maxVersion);
      }
    }
    return new RowPage(rows, null, maxVersion);
  }

  /** Starts at the newest entry of {@code key}, and returns whether the cursor is still there. */
  private boolean addRowOfCurrentKey(Key key, byte[] rowKey) {
    VersionChain chain = new VersionChain(rowKey, cursor.getValue());
    boolean isFound = chain.moveToVersion(version);
    addRow(
        key,
        isFound ? chain : RowLookup.seekVersion(cursor, RowFormat.getUserKey(rowKey), version));
    return isFound;
  }

  private void addRow(Key key, @Nullable VersionChain chain) {
    if (chain == null) {
      return;
    }
    maxVersion = Math.max(maxVersion, chain.getVersion());
    byte[] value = chain.getValue();
    if (value != null) {
      visitedBytes += value.length;
      rows.add(new ScannedRow(key, chain.getVersion(), value));
    }
  }

  /** Accounts for a visited key, and returns whether the page is full. */
  private boolean finishKey(Key key) {
    visitedBytes += ROW_OVERHEAD_BYTES + key.getSizeBytes();
    if (rows.size() >= limits.maxRowCount() || visitedBytes >= limits.targetBytes()) {
      limitKey = key;
    }
    return limitKey != null;
  }
}
